"""Tallyhouse's peak as a scale model: nodes as processes of their own over TLS, and `fanlight bench` as their audited users."""
import contextlib, json, os, random, signal, socket, subprocess, threading, time
from drive import ROOT, binary, finish, psql, wait_for
import fleet

WORKLOAD = ROOT / "workloads/tallyhouse"
SETTINGS = "shared_buffers=512MB", "max_wal_size=4GB", "checkpoint_timeout=30min", "max_connections=700"
_ports = iter(random.sample(range(12000, 30000), 18000))


def lasting_address():
    """Below the range of outgoing ports, so that none of thousands of clients takes it while its node is down."""
    for port in _ports:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return f"127.0.0.1:{port}"


fleet.free_address = lasting_address


def pinned(cores):
    return {"preexec_fn": lambda: os.sched_setaffinity(0, cores)} if cores else {}


def certificate():
    cert, key = fleet.SCRATCH + "/cert.pem", fleet.SCRATCH + "/key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2", "-subj", "/CN=fanlight",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", cert], check=True, capture_output=True)
    return cert, key


def size(users):
    """The variables of `peak` for fewer users: regions of the same mean size, and a short history."""
    return {"users": users, "sample": 1, "regions": users // 100, "history": 3, "bands": 3}


def seed(db, users):
    variables = "".join(f"\\set {name} {value}\n" for name, value in size(users).items())
    psql(db, variables + (WORKLOAD / "schema.sql").read_text(), (WORKLOAD / "seed.sql").read_text(), "ANALYZE")


class Cluster:
    def __init__(self, engine, count, cores=None, threads=None, flags=(), tls=True):
        self.cores, self.cert = cores, None
        if tls:
            self.cert, key = certificate()
            flags = ["--tls-cert", self.cert, "--tls-key", key, *flags]
        self.nodes = [fleet.Node(engine, flags=list(flags)) for _ in range(count)]
        for node in self.nodes:
            node.join, node.url = self.nodes, ("wss://" if tls else "ws://") + node.listen
            if threads:
                node.env["GOMAXPROCS"] = str(threads)

    def start(self, *nodes, seconds=60):
        """Starts some nodes, or all, and waits until they are ready."""
        for node in nodes or self.nodes:
            node.start(**pinned(getattr(node, "cores", self.cores)))
        if not all(node.ready(seconds) for node in nodes or self.nodes):
            finish(False, "a node did not start")
        return self

    def with_role(self, role):
        return [node for node in self.nodes if node.running() and not getattr(node, "paused", False) and node.role() == role]

    def pause(self, node):
        node.paused = True
        node.process.send_signal(signal.SIGSTOP)

    def wake(self, node):
        node.process.send_signal(signal.SIGCONT)
        node.paused = False


class Bench:
    """`fanlight bench` on a running cluster. It has begun to measure when this returns, at `began`."""

    def __init__(self, db, cluster, users, tps, seconds, cores=None, flags=(), program=None):
        self.timeline_file, self.log = fleet.SCRATCH + "/timeline.jsonl", []
        argv = [program or binary(), "bench", "--json", "--workload", WORKLOAD, "--size", "peak", "--set", ",".join(f"{k}={v}" for k, v in size(users).items()),
                "--tps", str(tps), "--duration", f"{seconds}s", "--db", db, "--jwt-secret", fleet.JWT_SECRET, "--timeline", self.timeline_file,
                "--url", ",".join(node.url for node in cluster.nodes), "--admin", ",".join("http://" + node.admin for node in cluster.nodes), *flags]
        argv += ["--ca", cluster.cert] if cluster.cert else []
        self.process = fleet.start(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, **pinned(cores))
        self.began = None
        threading.Thread(target=self._read, daemon=True).start()
        if not wait_for(lambda: self.began or self.process.poll() is not None, 300) or not self.began:
            finish(False, "the load did not start: " + "".join(self.log)[-300:].replace("\n", " "))

    def _read(self):
        for line in self.process.stderr:
            self.log.append(line)
            if "measuring" in line and " for=" in line:
                self.began = time.time()

    def at(self, second):
        time.sleep(max(0, self.began + second - time.time()))

    def report(self):
        out = self.process.stdout.read()
        self.process.wait()
        if not out.strip():
            finish(False, "no report: " + "".join(self.log)[-300:].replace("\n", " "))
        with open(self.timeline_file) as lines:
            self.timeline = [json.loads(line) for line in lines]
        return json.loads(out.splitlines()[-1])
