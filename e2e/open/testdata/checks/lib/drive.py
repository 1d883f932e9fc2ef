"""Drives Fanlight from outside, through its commands and psql only."""
import base64, contextlib, glob, hashlib, hmac, json, os, select, shutil, signal, socket
import subprocess, sys, tempfile, threading, time, urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[5]
_binary = os.environ.get("FANLIGHT_BIN")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that a check out of time still stops its cluster


def finish(ok, figure):
    print(figure)
    sys.exit(0 if ok else 1)


def binary():
    global _binary
    if not _binary:
        checkout = hashlib.sha256(os.getcwd().encode()).hexdigest()[:12]
        out = os.path.join(tempfile.gettempdir(), "fanlight-checks", checkout, "fanlight")
        built = subprocess.run(["go", "build", "-o", out, "./cmd/fanlight"], capture_output=True, text=True)
        if built.returncode:
            finish(False, "does not build: " + built.stderr.strip()[-150:].replace("\n", " "))
        _binary = out
    return _binary


def lsn(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def psql(url, *statements):
    script = "".join(s.rstrip("; \n") + ";\n" for s in statements)
    done = subprocess.run(["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", url], input=script, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(done.stderr.strip().splitlines()[0])
    return done.stdout.strip()


def publications(url):
    """Each publication's name, and the names of its tables."""
    found = {}
    for line in psql(url, "SELECT quote_ident(pubname), format('%I.%I', schemaname, tablename) FROM pg_publication_tables").splitlines():
        name, table = line.split("|")
        found.setdefault(name, []).append(table)
    return found


def edit_publications(url, statement):
    """Runs statement(name, tables) for each publication. The database may forbid the edit, but there must be one to try."""
    statements = [s for name, tables in publications(url).items() if (s := statement(name, tables))]
    if not statements:
        finish(False, "found no publication to edit")
    for s in statements:
        with contextlib.suppress(RuntimeError):
            psql(url, s)


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


def page(url):
    """The body of an admin page, or None unless it answers with success."""
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5).read().decode()
    except OSError:
        return None


def ready(node):
    return page(node["admin"] + "/readyz") is not None


def sign(secret, claims):
    def b64(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")
    body = b64(b'{"alg":"HS256","typ":"JWT"}') + b"." + b64(json.dumps({"exp": int(time.time()) + 3600, **claims}).encode())
    return (body + b"." + b64(hmac.new(secret.encode(), body, hashlib.sha256).digest())).decode()


class Watch:
    def __init__(self, urls, token, sql, params=(), after=None):
        argv = [binary(), "watch", "--json", "--url", ",".join(urls), "--token", token]
        argv += [f"--param={p if isinstance(p, str) else json.dumps(p)}" for p in params]
        argv += ["--after", after] if after else []
        self.events = []
        self.process = subprocess.Popen(argv + [sql], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self):
        for line in self.process.stdout:
            self.events.append({**json.loads(line), "at": time.monotonic()})

    def of(self, *kinds):
        return [e for e in self.events if e["event"] in kinds]

    def results(self):
        return self.of("reset", "update")

    def reach(self, position, seconds=10):
        """Waits until the result holds at the position, or the subscription has failed."""
        def there():
            held = self.of("reset", "update", "progress")
            return self.of("error") or held and lsn(held[-1]["position"]) >= lsn(position)
        return wait_for(there, seconds)


class Dev(contextlib.AbstractContextManager):
    """`fanlight dev`, and every process started against it."""

    def __init__(self, *flags):
        self.dir = tempfile.mkdtemp(prefix="fanlight-check-")
        self.children = []
        self.process = subprocess.Popen([binary(), "dev", "--json", "--port", "0", "--dir", self.dir, *flags],
                                        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, start_new_session=True)
        line = self.process.stdout.readline() if select.select([self.process.stdout], [], [], 60)[0] else ""
        if not line:
            self.__exit__()
            raise RuntimeError("dev printed no ready line")
        info = json.loads(line)
        self.db, self.secret, self.nodes, self.primary = info["db"], info["jwt_secret"], info["nodes"], info.get("primary")

    def commit(self, *statements):
        """Runs one transaction and returns a position that includes it."""
        end = [] if statements[-1].strip().upper() == "ROLLBACK" else ["COMMIT"]
        return psql(self.db, "BEGIN", *statements, *end, "SELECT pg_current_wal_lsn()").splitlines()[-1]

    def watch(self, claims, sql, params=(), after=None, nodes=None, token=None):
        watch = Watch([n["url"] for n in nodes or self.nodes], token or sign(self.secret, claims), sql, params, after)
        self.children.append(watch.process)
        return watch

    def restart(self, member):
        process = subprocess.Popen(member["command"], env={**os.environ, **member["env"]},
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.children.append(process)
        member["pid"] = process.pid

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        shutil.rmtree(self.dir, ignore_errors=True)


@contextlib.contextmanager
def postgres(*settings):
    """A throwaway PostgreSQL with prelude.sql loaded. PG_BIN picks the version, and each setting is "name=value"."""
    bin_dir = os.environ.get("PG_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin"))
    home = tempfile.mkdtemp(prefix="fanlight-pg-")
    as_owner = []
    if os.geteuid() == 0:
        shutil.chown(home, "postgres")
        as_owner = ["runuser", "-u", "postgres", "--"]
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]

    def run(program, *args):
        subprocess.run([*as_owner, f"{bin_dir}/{program}", "-D", f"{home}/data", *args], check=True, cwd=home,
                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    run("initdb", "-U", "postgres", "--locale=C.UTF-8", "--no-sync")
    run("pg_ctl", "-w", "start", "-o", f"-p {port} -k {home} -h 127.0.0.1 -c wal_level=logical -c max_slot_wal_keep_size=1GB -c timezone=UTC"
        + "".join(f" -c {setting}" for setting in settings))
    try:
        url = f"postgres://postgres@127.0.0.1:{port}/postgres"
        psql(url, (ROOT / "workloads/prelude.sql").read_text())
        yield url
    finally:
        run("pg_ctl", "stop", "-m", "immediate")
        shutil.rmtree(home, ignore_errors=True)
