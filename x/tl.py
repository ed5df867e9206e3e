import sys,glob,os,collections,re
E=[]
for f in glob.glob('/dev/shm/t/stream/probe/*'):
    n=os.path.basename(f).split('-'); n=n[0][0]+n[1][-2:]
    for l in open(f):
        w=l.rstrip().split(None,2)
        if len(w)==3:E.append((int(w[0])/1e3,n,w[1],w[2]))
E.sort(); H=[e[0] for e in E if e[2]=='HANDOVER']
for i in map(int,sys.argv[1].split(',')):
    h=H[i]; W=[e for e in E if h-40<=e[0]<h+int(sys.argv[2])]; seen={(e[1],e[2]) for e in W if e[0]<h}; o=[]
    for t,n,k,v in W:
        if k.isupper() and k!='D' or (n,k) not in seen: seen.add((n,k)); o.append(f'{t-h:.0f} {n} {k} {v[:40] if k in("LEAD","TICKET") else ""}')
    print('==',i,'; '.join(o))
    for b in range(-40,int(sys.argv[2]),20):
        X=[e for e in W if b<=e[0]-h<b+20]; c=collections.Counter(); last=''; kb=0
        for t,n,k,v in X:
            if k=='fb': c[re.search('[A-Z]\w+',v)[0][:5]]+=1
            if k=='D' and v.startswith('Send'):
                p=re.search('reason: "(\w+)',v)[1]; c[p]+=1
                if p=='Data': kb+=int(re.search('bytes: (\d+)',v)[1]); last=v[v.find('rtt'):-3]
            if k=='D' and v.startswith('Charge'): c['charge']+=1
        m=lambda k:max([int(e[3]) for e in X if e[2]==k] or [0])
        print(b,'take',m('take'),'q',m('queue'),'sv',m('saved'),f'{kb//1000}K',*(f'{k}:{v}' for k,v in sorted(c.items())),last)
