-- An auction site. Most rows are public and shared by strangers, visitors need no account, and
-- policies take rows away (drafts, blocks, shipping) more than they grant them.
CREATE TABLE accounts (
  id      bigint PRIMARY KEY,
  handle  text NOT NULL UNIQUE,
  country char(2) NOT NULL
);

CREATE TABLE lots (
  id          bigint PRIMARY KEY,
  seller_id   bigint NOT NULL REFERENCES accounts,
  category_id int NOT NULL,
  title       text NOT NULL,
  condition   text NOT NULL CHECK (condition IN ('new', 'used', 'parts')),
  status      text NOT NULL CHECK (status IN ('draft', 'live')),
  ships_to    text[],  -- NULL is everywhere
  featured    boolean NOT NULL DEFAULT false,
  price       numeric(12, 2) NOT NULL,
  bid_count   int NOT NULL DEFAULT 0,
  leader_id   bigint REFERENCES accounts,
  ends_at     timestamptz NOT NULL
);
CREATE INDEX ON lots (category_id, ends_at);
CREATE INDEX ON lots (category_id, price);
CREATE INDEX ON lots (seller_id);
CREATE INDEX ON lots (id) WHERE featured;

CREATE TABLE bids (
  id        bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  lot_id    bigint NOT NULL REFERENCES lots,
  bidder_id bigint NOT NULL REFERENCES accounts,
  amount    numeric(12, 2) NOT NULL,
  placed_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON bids (lot_id, amount DESC);
CREATE INDEX ON bids (bidder_id);

CREATE TABLE watches (
  account_id bigint NOT NULL REFERENCES accounts,
  lot_id     bigint NOT NULL REFERENCES lots,
  PRIMARY KEY (account_id, lot_id)
);
CREATE INDEX ON watches (lot_id);

CREATE TABLE blocks (
  seller_id bigint NOT NULL REFERENCES accounts,
  buyer_id  bigint NOT NULL REFERENCES accounts,
  PRIMARY KEY (buyer_id, seller_id)
);

CREATE TABLE orders (
  id        bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  lot_id    bigint NOT NULL REFERENCES lots,
  seller_id bigint NOT NULL REFERENCES accounts,
  buyer_id  bigint NOT NULL REFERENCES accounts,
  total     numeric(12, 2) NOT NULL,
  fee       numeric(12, 2) GENERATED ALWAYS AS (round(total * 0.08, 2)) STORED,
  sold_at   timestamptz NOT NULL DEFAULT now(),
  paid_at   timestamptz,
  stars     smallint CHECK (stars BETWEEN 1 AND 5)
);
CREATE INDEX ON orders (seller_id, sold_at);
CREATE INDEX ON orders (buyer_id);

CREATE FUNCTION account_id() RETURNS bigint LANGUAGE sql STABLE
  AS $$ SELECT (auth.jwt() ->> 'sub')::bigint WHERE auth.role() = 'authenticated' $$;

-- These two run as their owner, and publish a part of what the policies keep private.
CREATE VIEW bid_history AS
  SELECT b.id, b.lot_id, left(a.handle, 1) || '***' || right(a.handle, 2) AS bidder, b.amount, b.placed_at
  FROM bids b JOIN accounts a ON a.id = b.bidder_id;

CREATE VIEW reputations AS
  SELECT seller_id, count(stars) AS ratings, round(avg(stars), 1) AS stars FROM orders GROUP BY seller_id;

CREATE VIEW my_bids WITH (security_invoker = true) AS
  SELECT DISTINCT ON (lot_id) lot_id, amount, placed_at FROM bids
  WHERE bidder_id = account_id() ORDER BY lot_id, amount DESC, id DESC;

GRANT SELECT ON accounts, lots, bid_history, reputations TO anon, authenticated;
GRANT SELECT ON bids, my_bids, watches, blocks, orders TO authenticated;
ALTER TABLE lots    ENABLE ROW LEVEL SECURITY;
ALTER TABLE bids    ENABLE ROW LEVEL SECURITY;
ALTER TABLE watches ENABLE ROW LEVEL SECURITY;
ALTER TABLE blocks  ENABLE ROW LEVEL SECURITY;
ALTER TABLE orders  ENABLE ROW LEVEL SECURITY;

CREATE POLICY on_sale ON lots FOR SELECT TO anon, authenticated
  USING (status = 'live' AND (ships_to IS NULL OR auth.jwt() ->> 'country' = ANY (ships_to)));
CREATE POLICY own ON lots FOR SELECT TO authenticated USING (seller_id = (SELECT account_id()));
CREATE POLICY not_blocked ON lots AS RESTRICTIVE FOR SELECT TO authenticated
  USING (NOT EXISTS (SELECT FROM blocks b WHERE b.seller_id = lots.seller_id AND b.buyer_id = (SELECT account_id())));

CREATE POLICY own ON bids FOR SELECT TO authenticated USING (bidder_id = (SELECT account_id()));
CREATE POLICY on_my_lot ON bids FOR SELECT TO authenticated
  USING (lot_id IN (SELECT id FROM lots WHERE seller_id = (SELECT account_id())));

CREATE POLICY own   ON watches FOR SELECT TO authenticated USING (account_id = (SELECT account_id()));
CREATE POLICY party ON blocks  FOR SELECT TO authenticated USING ((SELECT account_id()) IN (seller_id, buyer_id));
CREATE POLICY party ON orders  FOR SELECT TO authenticated USING ((SELECT account_id()) IN (seller_id, buyer_id));
