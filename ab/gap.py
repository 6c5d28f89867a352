"""From the open until the new writer has acknowledged a write in 12 partitions, and a commit."""
import os,sys,struct,threading,time
from lib import *
from nodes import *
from synchronous import *
from wire import *
N=int(os.environ.get("PARTS",600))
def check():
    with pair(*os.environ.get("MORE","").split(),brokers=3,rtt_ms=60) as p:
        p.topics(t=N); make_synchronous(p,"never"); out=[]
        if os.environ.get("FILL"):
            import backlogs; p.topics(filler=50); backlogs.fill_the_offsets_log(p); time.sleep(20)
        for n in range(int(os.environ.get("FLIPS",5))):
            to=("west","east")[n%2]; at=getattr(p,to)
            until(lambda:p.command("status",at)["promotable"],"ready"); time.sleep(3)
            m=admin(at).list_topics(timeout=20); addr=lambda t,i:"%s:%d"%(m.brokers[m.topics[t].partitions[i].leader].host,m.brokers[m.topics[t].partitions[i].leader].port)
            opened=threading.Event(); done={}
            def probe(k,w,f):
                w.connect(); opened.wait()
                while f(w)!=0: time.sleep(.01)
                done[k]=time.monotonic()
            ts=[threading.Thread(target=probe,args=(i,Wire(addr("t",i),epoch=-1),lambda w,i=i:w.produce("t",-1,i))) for i in range(12)]
            body=text("g")+struct.pack(">i",-1)+text("")+struct.pack(">qi",-1,1)+text("t")+struct.pack(">iiq",1,0,n)+text("")
            c=addr("__consumer_offsets",103%len(m.topics["__consumer_offsets"].partitions))
            ts.append(threading.Thread(target=probe,args=("c",Wire(c),lambda w:w.error(8,2,body,15))))
            for t in ts: t.start()
            log=Log(p,to); sw=begin("switchover","--bootstrap-server",at); log.wait_for("phase=PROMOTING"); t1=time.monotonic(); log.wait_for("phase=WRITING"); t0=time.monotonic(); opened.set()
            for t in ts: t.join(60)
            sw.wait(); c=done.pop("c"); out.append("%d+%d/%d"%((t0-t1)*1e3,(max(done.values())-t0)*1e3,(c-t0)*1e3))
        if os.environ.get("TR"): os.system(f"grep -hE \"TRACE|phase=|Transitioning|Flip step\" {p.folder}/*/?01/node.log | sort | cut -c16-110 > /tmp/w/turn/tr.log")
        return " ".join(out)
main(check)
