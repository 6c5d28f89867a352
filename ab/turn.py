"""Times, at a broker's real share of partitions: the turn-round, a truncation of every copy, and a rejoin."""
import datetime,glob,os,re,struct,threading,time
from lib import *
from nodes import *
from synchronous import *
from wire import *
B=int(os.environ.get("N",3)); N=int(os.environ.get("PARTS",250))*B; DO=os.environ.get("DO","turn,cut,rejoin")
def batch(v):
    record=b"\0\0\0\x01"+bytes([len(v)*2])+v+b"\0"; t=int(time.time()*1000)
    c=struct.pack(">hiqqqhii",0,0,t,t,-1,-1,-1,1)+bytes([len(record)*2])+record
    return struct.pack(">qiibI",0,len(c)+9,-1,2,crc32c(c))+c
def all_parts(w,parts,v=b"x"):
    b=batch(v)
    while parts:
        body=text(None)+struct.pack(">hii",-1,20000,1)+text("t")+struct.pack(">i",len(parts))+b"".join(struct.pack(">ii",i,len(b))+b for i in parts)
        if w.error(0,7,body,15)!=HUNG_UP:
            parts=[i for i,e in (struct.unpack_from(">ih",w.answer,11+30*k) for k in range(len(parts))) if e]
        if parts: time.sleep(.01)
    return 0
def layout(at):
    def get():
        m=admin(at).list_topics(timeout=20); return m if all(x.leader in m.brokers for x in m.topics["t"].partitions.values()) else None
    until(get,"leaders",120); m=get(); led={}
    addr=lambda t,i:"%s:%d"%(m.brokers[m.topics[t].partitions[i].leader].host,m.brokers[m.topics[t].partitions[i].leader].port)
    for i in range(N): led.setdefault(addr("t",i),[]).append(i)
    return m,addr,led
def write_all(at,v=b"x",led=None):
    ts=[threading.Thread(target=all_parts,args=(Wire(a),ps,v)) for a,ps in (led or layout(at)[2]).items()]
    [t.start() for t in ts]; [t.join(90) for t in ts]
def lines(p,c,pattern,since):
    out=[]
    for f in glob.glob(f"{p.folder}/{c}/*/node.log*"):
        for l in open(f,errors="ignore"):
            if pattern in l and l[0]=="[":
                t=datetime.datetime.strptime(l[1:24],"%Y-%m-%d %H:%M:%S,%f").timestamp()
                if t>=since: out.append((t,l))
    return sorted(out)
def jfr(p,c,name,s):
    if os.environ.get("JFR"): os.system(f"jcmd {pids(p,c)[1]} JFR.start settings=profile duration={s}s filename={os.environ['JFR']}/{name}.jfr >/dev/null")
def ready(p,at): until(lambda:p.command("status",at)["promotable"],"ready",180)
def check():
    with pair("--no-light",brokers=B,rtt_ms=60) as p:
        admin_=admin(p.east); admin_.create_topics([NewTopic("t",N,3,config={"unclean.leader.election.enable":"true"})])["t"].result(90)
        time.sleep(3); write_all(p.east); make_synchronous(p,"never"); out=[]
        for n in range(int(os.environ.get("FLIPS",4)) if "turn" in DO else 0):
            to,fro=(("west","east"),("east","west"))[n%2]; at=getattr(p,to)
            was=layout(getattr(p,fro))[2]; ws=[]; end=time.time()+float(os.environ.get("WARM",0))
            while time.time()<end: t=time.time(); write_all(0,led=was); ws.append(time.time()-t)
            ready(p,at); time.sleep(1); m,addr,led=layout(at); opened=threading.Event(); done={}; began=time.time()
            def probe(k,w,f):
                w.connect(); opened.wait()
                while f(w)!=0: time.sleep(.01)
                done[k]=time.time()
            ts=[threading.Thread(target=probe,args=(a,Wire(a),lambda w,ps=ps:all_parts(w,ps))) for a,ps in led.items()]
            body=text("g")+struct.pack(">i",-1)+text("")+struct.pack(">qi",-1,1)+text("t")+struct.pack(">iiq",1,0,n)+text("")
            k=len(m.topics["__consumer_offsets"].partitions)
            ts.append(threading.Thread(target=probe,args=("c",Wire(addr("__consumer_offsets",103%k)),lambda w:w.error(8,2,body,15))))
            k=len(m.topics["__transaction_state"].partitions)
            ts.append(threading.Thread(target=probe,args=("p",Wire(addr("__transaction_state",103%k)),lambda w:w.error(22,1,text("g")+struct.pack(">i",60000),4))))
            for t in ts: t.start()
            log=Log(p,to); sw=begin("switchover","--bootstrap-server",at); log.wait_for("phase=WRITING"); t0=time.time(); opened.set()
            for t in ts: t.join(60)
            sw.wait(); ready(p,getattr(p,fro)); c,i=done.pop("c"),done.pop("p"); f=lines(p,fro,"phase=FOLLOWING",began)[0][0]
            out.append("w%d/c%d/t%d/f%d"%tuple((x-t0)*1e3 for x in (max(done.values()),c,i,f))+("/b%d"%(1e3*sorted(ws[-9:])[4]) if len(ws)>8 else ""))
            say(out[-1],"open at",int(1e3*(t0-lines(p,fro,"phase=REJOINING",began)[0][0])),*[re.sub(r"[a-z_=,]","",l.split("reachedMs=")[1].split(" (")[0]) for _,l in lines(p,fro,"Mirror times",began)[:3]])
        if "cut" in DO:
            for _ in range(12): write_all(p.east)
            p.act("power-loss","east"); t=time.time(); jfr(p,"west","cut",40); p.act("start","east")
            until(lambda:time.sleep(1) or (lambda a:len(a)>N*.7 and time.time()-a[-1][0]>3)(lines(p,"west","Aligned t-",t)),"truncations",120)
            a=lines(p,"west","Aligned t-",t); t0=lines(p,"west","protection=DEGRADED",t)[0][0]
            out.append("cut %d: first %.1f median %.1f last %.1f;"%(len(a),*(a[k][0]-t0 for k in (0,len(a)//2,-1))))
            time.sleep(3); attempt("link","accept-restore","--bootstrap-server",p.east); write_all(p.east); ready(p,p.west); time.sleep(3)
        if "rejoin" in DO:
            p.command("link alter",p.east,"--degrade-after","1s"); time.sleep(1)
            p.lag(); write_all(p.east); write_all(p.east); p.act("kill","east"); time.sleep(4)
            p.command("failover",p.west,"--accept-loss"); p.act("heal","east"); p.act("start","east")
            for _ in range(5): write_all(p.west)
            until(lambda:all(len(x.isrs)==3 for x in layout(p.east)[0].topics["t"].partitions.values()),"ISR",120); time.sleep(3)
            jfr(p,"east","rejoin",15); t=time.time(); r=p.command("rejoin",p.east); ready(p,p.east)
            t0=lines(p,"east","phase=REJOINING",t)[0][0]; f=[x for x,l in lines(p,"east","phase=FOLLOWING",t) if "=ARMED" in l][0]
            out.append("rejoin %.1f %s"%(f-t0,re.sub("['{} ]","",str({k[:6]:v for k,v in r["phase_ms"].items() if v>99}))))
            if os.environ.get("JFR"): time.sleep(15)
        return " ".join(out)
main(check)
