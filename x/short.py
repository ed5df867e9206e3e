import sys,re,os
L=sys.stdin.read().splitlines()
print(re.sub(r'[a-z_0-9]+=','',L[0].split('|')[-1]))
if os.environ.get('T'): print(*(f'{a[:3]}/{b[:7]} {c}' for a,b,c in re.findall(r'(\w+)/([\w-]+) (\d\.\d\d)',L[1]) if float(c)>.04))
print(L[2].replace(' 0.',' .')); print(L[3].split(':')[0],L[4][6:])
