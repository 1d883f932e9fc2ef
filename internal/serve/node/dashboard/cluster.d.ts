// The JSON of /cluster. Package status defines it.

export interface Delay {
  p50_ms: number;
  p99_ms: number;
}

export interface Load {
  connections: number;
  subscriptions: number;
  windows: number;
  child_windows: number;
  deliveries_per_s: number;
  cores: number;
  memory_bytes: number;
  db_connections: number;
  unconfirmed_bytes: number;
}

export interface Node extends Delay, Load {
  address: string;
  url?: string;
  admin?: string;
  state: "ready" | "behind" | "draining" | "down";
  role?: string;
  version?: string;
  uptime_s: number;
  lag_ms: number;
  log_bytes: number;
  disk_reads_per_s: number;
  disk_read_ms: number;
}

export interface Table {
  name: string;
  rows: number;
  bytes: number;
  memory_bytes: number;
  partial: boolean;
}

export interface Query {
  sql: string;
  subscriptions: number;
  open_cores: number;
  commit_cores: number;
  opens_per_s: number;
  deliveries_per_s: number;
  rows_per_s: number;
  bytes: number;
}

export interface Point extends Delay {
  lag_ms: number;
  deliveries_per_s: number;
}

export interface Cluster extends Delay, Load {
  asked: string;
  reader: string;
  problems: string[];
  position: string;
  commits_per_s: number;
  lag_ms: number;
  nodes: Node[];
  tables?: Table[];
  queries: Query[];
  timeline: Point[];
  period_s: number;
}
