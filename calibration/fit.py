"""fit.py RUN...: prices each step, from the probes' time and counts in each section."""
import sys,glob,json,re,collections
import numpy as np
from scipy.optimize import nnls
rows=collections.defaultdict(list)
for run in sys.argv[1:]:
    def read(f): return [(int(l.split(' ',1)[0]),collections.Counter(json.loads(l.split(' ',1)[1]))) for l in open(f)]
    s=read(f'{run}/probe/sender-main'); secs=json.load(open(f'{run}/w/load.json'))['seconds']
    t0=next(t for t,c in s if c['n_out_bytes']>2e6)+1; t1=t0+secs-2; total=collections.defaultdict(collections.Counter)
    for f in glob.glob(f'{run}/probe/*'):
        n=f.split('/')[-1]; kind='relay' if re.match(r'r\d',n) else n; s=[c for t,c in read(f) if t0<=t<=t1]
        for a,b in zip(s,s[1:]): rows[kind].append(b-a); total[kind]+=b-a
    for k,c in sorted(total.items()): print(run,k,' '.join(f"{n or 'rest'}={v/(t1-t0)/(1 if n[:1]=='n' else 1e9):.3g}" for n,v in sorted(c.items())))
    th=[json.loads(l) for l in open(f'{run}/threads')]; th=[x for x in th if t0<=x[0]<=t1]
    if len(th)>1:
        (a,A,_),(b,B,_)=th[0],th[-1]
        print('  threads',' '.join(f"{k[6:] or k}={(B[k][0]-A[k][0])/(b-a)/1e9:.2f}/{(B[k][1]-A[k][1])/1e3/(B[k][2]-A[k][2]):.0f}us/{(B[k][2]-A[k][2])/(b-a):.0f}" for k in A if k in B and B[k][0]-A[k][0]>2e7*(b-a)))
def fit(kinds,y,*xs):
    R=[r for k in kinds for r in rows[k]]; g=lambda r,e:sum(r[n] for n in e.split('+'))
    X=np.array([[g(r,x) for x in xs] for r in R],float); Y=np.array([g(r,y) for r in R],float)
    w=1/np.sqrt(np.array([r['n_switch'] for r in R])+100); sc=X.mean(0)+1e-9
    c=nnls(X/sc*w[:,None],Y*w)[0]/sc
    print(kinds[0],y or 'rest',' '.join(f'{x}={v:.3g}' for x,v in zip(xs,c)),f'R2={1-((X@c-Y)**2).sum()/((Y-Y.mean())**2).sum():.2f} sum={(X@c).sum()/Y.sum():.2f}')
for k in (['relay'],['sender-links','receiver-links']):
    fit(k,'t_wait','n_wait','n_readable','n_read_bytes','n_socket')
    fit(k,'t_wait','n_useful','n_readable','n_read_bytes','n_socket','n_recv')
    fit(k,'t_write','n_write','n_write_bytes'); fit(k,'t_send','n_send','n_send_datagrams'); fit(k,'t_recv','n_recv','n_recv_datagrams')
    fit(k,'','n_write+n_readable','n_write_bytes+n_read_bytes','n_send+n_recv','n_send_bytes+n_recv_bytes','n_socket','n_quic')
    fit(k,'','n_write+n_readable','n_write_bytes+n_read_bytes','n_send+n_recv','n_send_bytes+n_recv_bytes','n_connected')
for k in (['relay'],['sender-main'],['receiver-main']):
    fit(k,'t_sign','n_sign'); fit(k,'t_verify','n_verify'); fit(k,'t_machine','n_turn','n_in','n_out','n_in_bytes','n_out_bytes','n_connected');  fit(k,'t_machine','n_in+n_out','n_in_bytes+n_out_bytes','n_sign','n_connected')
fit(['sender-main','receiver-main'],'','n_turn')
