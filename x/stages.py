import sys,glob,collections,bisect,statistics as st,os
def load(d):
    P=collections.defaultdict(lambda:collections.defaultdict(list))
    for f in glob.glob(d+'/*-scree-*'):
        pid=os.path.basename(f).split('-')[1]
        for l in open(f):
            w=l.split(None,2)
            if len(w)==3 and w[2].strip().isdigit(): P[pid][w[1]].append((int(w[0]),int(w[2])))
    return P
def main(d):
    P=load(d); S=max(P.values(),key=lambda p:len(p['take'])); R=max(P.values(),key=lambda p:len(p['queue']))
    def idx(l):
        ts,vs=[],[]
        for t,v in sorted(l):
            if not vs or v>vs[-1]: ts.append(t);vs.append(v)
        return lambda p:ts[bisect.bisect_left(vs,p)]
    s={k:idx(v) for k,v in S.items()}; r={k:idx(v) for k,v in R.items()}
    after=lambda l,t:l[bisect.bisect_left(l,(t,0))]; before=lambda l,t:l[bisect.bisect_left(l,(t,0))-1]
    resp=collections.defaultdict(list)
    for t,p in S['respond']: resp[p].append(t)
    resp=idx([(st.mean(v),p) for p,v in resp.items()])
    top=S['take'][-1][1]; rows=[]
    for p in range(top*4//10,top*95//100,7):
      try:
        x={'take':s['take'](p),'seal':s['begin'](p),'toDisk':s['disk0'](p),'sync':s['disk1'](p),'done':s['end'](p)}
        x['toPort'],off=after(S['port'],x['done']); x['gather']=s['plan'](off); x['crypt']=s['launched'](off)
        q=r['queue'](p); x['MESH']=before(R['items'],q)[0]; x['toStream']=q; x['rQueue']=r['begin'](p); x['rToDisk']=r['disk0'](p); x['rSync']=r['disk1'](p)
        if R['committed']: x['rMajority']=r['committed'](p)
        x['rDone']=r['end'](p); x['rToPort']=after(R['setstatus'],x['rDone'])[0]; x['ack']=after(R['ack'],x['rToPort'])[0]
        g=s['grant'](p); x['BACK']=before(S['gotstatus'],g)[0]; x['toSender']=g; x['note']=s['saved'](p); x['answer']=resp(p)
        v=list(x.values()); rows.append([(b-a)/1e3 for a,b in zip(v,v[1:])]); names=list(x)[1:]
      except IndexError: pass
    rows.sort(key=sum); n=len(rows); T=(S['take'][-1][0]-S['take'][0][0])/1e6
    for lab,a,b in(('p50',.35,.65),('p99',.98,.995)):
        m=[st.mean(c) for c in zip(*rows[int(a*n):int(b*n)])]
        print(lab,'%.1f ends=%.1f:'%(sum(m),sum(v for k,v in zip(names,m) if not k.isupper())),*('%s %.2f'%kv for kv in zip(names,m)))
    print('per s:',*('%s %d'%(k,len(v)/T) for k,v in(('take',S['take']),('commit',S['begin']),('notes',S['other']),('plans',S['plan']),('rcommit',R['begin']))))
if __name__=='__main__': main(sys.argv[1])
