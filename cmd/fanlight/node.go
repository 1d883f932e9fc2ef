package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/fanlight/fanlight/internal/base/hugepages"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/follow/cluster"
	"github.com/fanlight/fanlight/internal/live/summary"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/node"
)

type nodeCommand struct {
	DB                  string `name:"db" required:"" placeholder:"URL" help:"The database, with the URL that fanlight setup printed."`
	AlternateDBPassword string `name:"alternate-db-password" placeholder:"PASSWORD" help:"Is tried when the database refuses the password of --db, while that is being replaced."`
	// DBLogicalOnly saves the reader the work of transcribing. It is off because the p99 at 20,000 commits a second then rises by half.
	// Turn it on if a node has logged that the two logs differ. See journal/transcribing-the-log.md.
	DBLogicalOnly bool `name:"db-logical-only" help:"Take rows only from logical decoding, and not sooner from the physical log."`
	// DBFenced lets a failover after a crash go on without fanlight follow, so it saves the operator's or the hook's delay.
	// It is off because a drill, while nodes cannot reach the primary, then gives wrong results. Turn it on if your tools
	// stop the old primary for good before each promotion of a listed host. See journal/bugs/two-servers.md.
	DBFenced bool   `name:"db-fenced" help:"Follow a promoted host of --db without fanlight follow. Only if your tools always stop the old primary first."`
	Dir      string `required:"" type:"path" placeholder:"DIR" help:"Where this node keeps its log and checkpoints. They hold unfiltered rows."`

	Listen         string        `group:"Clients" default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"The WebSocket address (${default})."`
	PublicURL      string        `group:"Clients" name:"public-url" placeholder:"URL" help:"This node's URL in its clients' lists, if not its advertised host with the port of --listen."`
	TLSCert        string        `group:"Clients" name:"tls-cert" and:"tls" type:"existingfile" placeholder:"FILE" help:"A PEM certificate. With it, clients must use wss://. It is read again when it changes."`
	TLSKey         string        `group:"Clients" name:"tls-key" and:"tls" type:"existingfile" placeholder:"FILE" help:"The certificate's PEM key."`
	Origins        []string      `group:"Clients" placeholder:"ORIGIN" help:"The web origins that may connect, such as https://app.example.com. The default is any."`
	AllowedQueries string        `group:"Clients" type:"path" placeholder:"PATH" help:"A file of queries, or a directory of .sql files. Clients may subscribe to no others. It is read again when it changes."`
	DrainTime      time.Duration `group:"Clients" default:"10s" help:"The longest that a stopping node takes to hand its clients over to the others."`
	// Compress makes a large first result about a third of its size: see journal/offline.md. It is off because whoever
	// can write into a user's result, and sees the sizes of that user's packets, can then guess the other text in it.
	// Turn it on if nobody can do both. See journal/bugs/known-33.md.
	Compress bool `group:"Clients" help:"Compress large results. Whoever can write into one and watch its packets can then guess its other text."`

	tokenFlags

	Peer                   string   `group:"Cluster" default:"127.0.0.1:7402" placeholder:"HOST:PORT" help:"The address for other nodes (${default})."`
	Zone                   string   `group:"Cluster" placeholder:"NAME" help:"This node's availability zone or region. The log enters each once, and the standby is in another than the reader."`
	Advertise              string   `group:"Cluster" placeholder:"HOST:PORT" help:"How other nodes reach --peer, if not by that address."`
	Join                   []string `group:"Cluster" placeholder:"HOST:PORT" help:"Peer addresses of other nodes."`
	ClusterSecret          string   `group:"Cluster" required:"" placeholder:"SECRET" help:"The same on all nodes, and 32 bytes or more. It secures their traffic and signs clients' cursors."`
	AlternateClusterSecret string   `group:"Cluster" placeholder:"SECRET" help:"Is accepted too and never used, while the secret is being replaced."`

	Admin         string `group:"Operators" default:"127.0.0.1:7401" placeholder:"HOST:PORT" help:"The address for the dashboard, health checks, metrics and profiles (${default})."`
	AdminPassword string `group:"Operators" placeholder:"PASSWORD" help:"Guards the admin address, but for its health checks. Needed beyond loopback."`
	// AdminTLS keeps the admin password, which each request carries, from being read on the way. It is off because it
	// needs a certificate, and the address is on loopback. Turn it on if that is on a network that you do not trust.
	// Neither gain nor cost was measured. See journal/operating-a-fleet.md for the address.
	AdminTLS bool `group:"Operators" name:"admin-tls" help:"Serve the admin address over HTTPS, with --tls-cert."`
	// AuditLog and OTLPEndpoint tell who read what, and where a slow start spent its time. They are off because each needs
	// a place for users' names. Turn them on if you have one. journal/watching-one-user.md has what they cost.
	AuditLog     string     `group:"Operators" placeholder:"FILE" help:"Append a JSON line for each sign-in, subscription, refusal and revocation. - is standard output."`
	OTLPEndpoint *url.URL   `group:"Operators" name:"otlp-endpoint" placeholder:"URL" help:"Send OpenTelemetry spans of sign-ins and first results to this collector, as in http://127.0.0.1:4318."`
	TraceRatio   float64    `group:"Operators" default:"1" help:"The share of those that are traced."`
	LogFormat    string     `group:"Operators" enum:"text,json" default:"text" placeholder:"FORMAT" help:"text, or json for one object a line (${default})."`
	LogLevel     slog.Level `group:"Operators" default:"info" placeholder:"LEVEL" help:"debug, info, warn or error (${default})."`

	History      time.Duration `group:"Limits" default:"60s" help:"How long a client can be away and still resume."`
	MaxLogMiB    int64         `group:"Limits" name:"max-log-mib" default:"2048" help:"The size of the node's own log on disk."`
	MaxTablesMiB *int64        `group:"Limits" name:"max-tables-mib" placeholder:"INT" help:"The rows and indexes that stay in memory. Others are read from the disk. The default is about a third of the node's memory."`
	sqlLimitFlag
	MaxSubscriptions     int           `group:"Limits" default:"1000" help:"The subscriptions of one connection."`
	MaxUserConnections   int           `group:"Limits" default:"100" help:"The connections of one user to this node. A user is a role and the claims iss and sub."`
	MaxUserSubscriptions int           `group:"Limits" default:"10000" help:"The subscriptions of one user on this node."`
	MaxResultRows        int           `group:"Limits" default:"10000" help:"The rows of a result."`
	MaxResultMiB         int           `group:"Limits" name:"max-result-mib" default:"16" help:"The size of a result."`
	MaxUserMiB           int           `group:"Limits" name:"max-user-mib" default:"${max_user_mib}" help:"The size of the rows that one user's queries read and keep. The default is 256, or an eighth of the node's memory if that is less."`
	MaxWindowsMiB        int           `group:"Limits" name:"max-windows-mib" default:"${max_windows_mib}" help:"What all users' queries may keep together, past which new ones must wait. It is raised to twice --max-user-mib. The default is a quarter to a third of the node's memory."`
	MaxExaminedRows      int           `group:"Limits" default:"20000000" help:"The rows that a query may look at, to start or for one commit."`
	MaxQueryTime         time.Duration `group:"Limits" default:"5s" help:"How long a query may compute, to start or for one commit. Waiting for its turn does not count."`
	Inherit              bool          `group:"Limits" default:"true" negatable:"" help:"Let a user's narrower windows take their rows from wider ones."`
	Share                bool          `group:"Limits" default:"true" negatable:"" help:"Do work that reads no claim once for all users."`
	ShareFromRows        int           `group:"Limits" default:"256" help:"The least rows for which that is done."`
}

func (*nodeCommand) Help() string {
	return `Follows the database's log together with the other nodes, and serves subscribers. SIGINT or SIGTERM
sends its clients to other nodes and stops it. Pass secrets in the environment, where other users
of the machine cannot read them.

Examples:

	export FANLIGHT_DB=postgres://… FANLIGHT_JWT_SECRET=… FANLIGHT_CLUSTER_SECRET=…
	fanlight node --dir /var/lib/fanlight
	fanlight node --dir /var/lib/fanlight --listen :7400 --peer 10.0.0.2:7402 --join 10.0.0.1:7402`
}

const (
	// minSecretBytes is what RFC 7518 asks of an HS256 key. Whoever holds one token, or reaches the
	// peer address, can try guesses offline.
	minSecretBytes = 32
	// maxLimit keeps a limit in MiB, and what is derived from it, far from overflowing.
	maxLimit = 1 << 40
)

// checkSecret refuses a secret that is given and too short.
func checkSecret(flag, value string) error {
	if value != "" && len(strings.TrimRight(value, "\r\n")) < minSecretBytes {
		return fmt.Errorf("--%s is short enough to guess: give %d bytes or more, as from openssl rand -hex 32", flag, minSecretBytes)
	}
	return nil
}

// Validate implements kong's hook. The packages below take zero for a default, which a flag must not.
func (c *nodeCommand) Validate() error {
	var problems []error
	limit := func(flag string, value int64) {
		if value <= 0 || value >= maxLimit {
			problems = append(problems, fmt.Errorf("--%s is %d, and must be above zero and below 2^40", flag, value))
		}
	}
	limit("max-log-mib", c.MaxLogMiB)
	if c.MaxTablesMiB != nil {
		limit("max-tables-mib", *c.MaxTablesMiB)
	}
	limit("max-subscriptions", int64(c.MaxSubscriptions))
	limit("max-user-connections", int64(c.MaxUserConnections))
	limit("max-user-subscriptions", int64(c.MaxUserSubscriptions))
	limit("max-result-rows", int64(c.MaxResultRows))
	limit("max-result-mib", int64(c.MaxResultMiB))
	limit("max-user-mib", int64(c.MaxUserMiB))
	limit("max-windows-mib", int64(c.MaxWindowsMiB))
	limit("max-examined-rows", int64(c.MaxExaminedRows))
	if c.History <= 0 || c.MaxQueryTime <= 0 || c.DrainTime <= 0 {
		problems = append(problems, errors.New("--history, --max-query-time and --drain-time must be above zero"))
	}
	secret := func(flag, value string) { problems = append(problems, checkSecret(flag, value)) }
	secret("jwt-secret", c.JWTSecret)
	secret("previous-jwt-secret", c.PreviousJWTSecret)
	secret("cluster-secret", c.ClusterSecret)
	secret("alternate-cluster-secret", c.AlternateClusterSecret)
	problems = append(problems, c.readIssuers())
	if c.Listen == "" || c.Peer == "" || c.Admin == "" { // That would mean any port, on every interface.
		problems = append(problems, errors.New("--listen, --peer and --admin must not be empty"))
	}
	if u := c.OTLPEndpoint; u != nil && (u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || u.RawQuery != "") {
		problems = append(problems, errors.New("--otlp-endpoint wants a collector's address for OTLP over HTTP, such as http://127.0.0.1:4318. Put credentials in OTEL_EXPORTER_OTLP_HEADERS"))
	}
	if !(c.TraceRatio > 0 && c.TraceRatio <= 1) {
		problems = append(problems, errors.New("--trace-ratio must be above 0, and at most 1"))
	}
	if c.AdminTLS && c.TLSCert == "" {
		problems = append(problems, errors.New("--admin-tls needs --tls-cert and --tls-key"))
	}
	if u, err := url.Parse(c.PublicURL); c.PublicURL != "" && (err != nil || u.Host == "" || u.Scheme != "ws" && u.Scheme != "wss") {
		problems = append(problems, fmt.Errorf("--public-url is %q: want ws://HOST:PORT or wss://HOST:PORT", c.PublicURL))
	}
	for _, origin := range c.Origins {
		// A browser sends nothing but the scheme and the host, so anything else could never match.
		if u, err := url.Parse(origin); err != nil || u.Host == "" || !strings.EqualFold(origin, u.Scheme+"://"+u.Host) {
			problems = append(problems, fmt.Errorf("--origins has %q: want a scheme and a host with no path, such as https://app.example.com", origin))
		}
	}
	return errors.Join(problems...)
}

func (c *nodeCommand) Run(ctx context.Context) error {
	hugepages.Request(cluster.MemoryLimit())
	go memory.PaceCollector(ctx)
	log := c.openLog()
	go c.boundExit(ctx)
	c.nameLineBreaks()
	err := node.Run(ctx, c.config())
	if err != nil && c.LogFormat != "text" {
		slog.Error("the node failed", "error", withoutLogin(err)) // Returning it would add a line that is not JSON.
		log.Close()
		os.Exit(1)
	}
	log.Close()
	return err
}

// nameLineBreaks warns of secrets that came from echo or from a file, with a line break that nobody sees.
func (c *nodeCommand) nameLineBreaks() {
	const either, part = "so tokens may be signed with it or without", "which counts as a part of it"
	for _, secret := range []struct{ flag, value, effect string }{
		{"jwt-secret", c.JWTSecret, either}, {"previous-jwt-secret", c.PreviousJWTSecret, either},
		{"cluster-secret", c.ClusterSecret, part}, {"alternate-cluster-secret", c.AlternateClusterSecret, part},
		{"admin-password", c.AdminPassword, part}, {"alternate-db-password", c.AlternateDBPassword, part},
	} {
		if strings.TrimRight(secret.value, "\r\n") != secret.value {
			slog.Warn("a secret ends in a line break, "+secret.effect, "flag", secret.flag)
		}
	}
}

func (c *nodeCommand) config() node.Config {
	tokens := c.authConfig()
	config := node.Config{
		Listen: c.Listen, PublicURL: c.PublicURL, Admin: c.Admin, AdminPassword: c.AdminPassword, Origins: c.Origins, History: c.History, Inherit: c.Inherit,
		TLSCert: c.TLSCert, TLSKey: c.TLSKey, AdminTLS: c.AdminTLS, AllowedQueries: c.AllowedQueries, Compress: c.Compress, Version: version,
		Cluster: cluster.Config{
			DB: c.DB, Fenced: c.DBFenced, LogicalOnly: c.DBLogicalOnly, AlternateDBPassword: c.AlternateDBPassword, Roles: tokens.AllRoles(), Dir: c.Dir, PeerListen: c.Peer, Advertise: c.Advertise, Join: c.Join, Zone: c.Zone, MaxLogBytes: c.MaxLogMiB << 20,
			Secret: c.ClusterSecret, AlternateSecret: c.AlternateClusterSecret,
		},
		AuditLog: c.AuditLog, OTLPEndpoint: c.OTLPEndpoint, TraceRatio: c.TraceRatio,
		Auth: tokens,
		WindowLimits: window.Limits{
			ResultRows: c.MaxResultRows, ResultBytes: c.MaxResultMiB << 20, HeldBytes: c.MaxUserMiB << 20, ExaminedRows: c.MaxExaminedRows,
			Time: c.MaxQueryTime, NodeBytes: max(c.MaxWindowsMiB, 2*c.MaxUserMiB) << 20,
		},
		GatewayLimits: gateway.Limits{
			SQLBytes: int(c.MaxSQLBytes), Subscriptions: c.MaxSubscriptions, UserConnections: c.MaxUserConnections, UserSubscriptions: c.MaxUserSubscriptions,
			DrainTime: c.DrainTime, MemoryBytes: int(cluster.MemoryLimit()),
		},
	}
	if c.Share {
		config.Summaries = summary.Limits{MinRows: c.ShareFromRows, MaxBytes: config.WindowLimits.NodeBytes / 8}
	}
	if c.MaxTablesMiB != nil {
		config.Cluster.MaxTablesBytes = *c.MaxTablesMiB << 20
	}
	return config
}

// memoryDefaults gives the defaults that must fit in a node's memory, beside its tables and their history.
func memoryDefaults(limitBytes int64) kong.Vars {
	mib := limitBytes >> 20
	return kong.Vars{"max_user_mib": fmt.Sprint(min(max(mib/8, 1), 256)), "max_windows_mib": fmt.Sprint(max(mib/4, (mib-1024)/3, 1))}
}
