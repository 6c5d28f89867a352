import re,glob,datetime,collections
ev=[]
for f in glob.glob('/dev/shm/keep/*'):
    n=f.split('/')[-1][:3]
    for l in open(f,errors='replace'):
        m=re.match(r'\[(.{23})\] INFO TR ([^ =]+)=?(\d*)',l)
        if m: ev.append((datetime.datetime.strptime(m[1],'%Y-%m-%d %H:%M:%S,%f').timestamp()*1000,n,m[2],int(m[3] or 0)))
        m=re.match(r'\[(\d+)ms\].*Safepoint "(\w+)".*Total: (\d+) ns',l)
        if m and int(m[3])>6e7: ev.append((int(m[1]),'jvm',m[2][:8],int(m[3])//10**6))
for l in open('/tmp/o'):
    if not l.startswith('TL'):
        if 'sync' in l or 'stock' in l: print(l.strip()[:230])
        continue
    w=l.split(); t=int(w[1]); print('p95/half s',*w[2:])
    b=collections.defaultdict(lambda:collections.defaultdict(list))
    for at,n,k,v in ev:
        if t<=at<t+9500: b[int(at-t)//500][n+' '+k].append(v)
    for i in sorted(b): print(i,'; '.join(f'{k} {len(v)}x{max(v) or ""}' for k,v in sorted(b[i].items()))[:330])
