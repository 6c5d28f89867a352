import glob,re,sys,time,collections,os
d,s=sys.argv[1],float(sys.argv[2]); ps={}
for f in glob.glob('/proc/[0-9]*/cmdline'):
    try: c=open(f).read()
    except OSError: continue
    m=re.search(r'(east|west)/(\d)(\d)\d',c)
    if d in c and 'java' in c and m: ps[f.split('/')[2]]=m[1]+('-ctl' if m[3]=='9' else '')
def take():
    r={}
    for p,side in ps.items():
        for f in glob.glob(f'/proc/{p}/task/*/stat'):
            try: t=open(f).read()
            except OSError: continue
            x=t.rsplit(')',1)[1].split(); r[f]=(side,re.sub(r'[\d#]+|twinlog|Thre.*','',t[t.index('(')+1:t.rindex(')')]),int(x[11])+int(x[12]))
    return r
a=take(); time.sleep(s); b=take(); c=collections.defaultdict(collections.Counter)
for f,(side,n,v) in b.items(): c[side][n]+=(v-a.get(f,(0,0,0))[2])*10/s
for side in sorted(c): print(side,int(sum(c[side].values())),' '.join('%s=%d'%k for k in c[side].most_common(4 if 'ctl' in side else 12)))
if len(sys.argv)>3:
    p=min((p for p in ps if ps[p]=='west'),key=int); os.system(f'jcmd {p} JFR.start settings=profile duration=15s filename={sys.argv[3]} >/dev/null')
