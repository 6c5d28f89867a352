import sys,subprocess,collections,re
f,ev=sys.argv[1:3]; pat=sys.argv[3] if len(sys.argv)>3 else '.'; top=int(sys.argv[4]) if len(sys.argv)>4 else 40; fr=sys.argv[5] if len(sys.argv)>5 else 'twinlog|kafka'
t=subprocess.run(['jfr','print','--events',ev,'--stack-depth','64',f],capture_output=True,text=True).stdout
inc=collections.Counter(); th=collections.Counter()
for e in t.split('\n}\n'):
    m=re.search(r'(?:sampled|event)Thread = "([^"]*)"',e)
    if not m: continue
    d=re.search(r'duration = ([\d.]+) (ms|s)\b',e); w=float(d[1])*(1000 if d[2]=='s' else 1) if d else 1
    n=re.sub(r'\d+','',m[1])[:48]
    if not re.search(pat,n): continue
    th[n]+=w
    for x in set(re.findall(r'^\s+([\w.$<>]+)\(',e,re.M)):
        if re.search(fr,x): inc['.'.join(x.split('.')[-2:])]+=w
print(' '.join('%s=%d'%k for k in th.most_common(14))); print(' '.join('%s=%d'%k for k in inc.most_common(top)))
