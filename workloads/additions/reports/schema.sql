-- No subscriber may read these, so nodes follow none of them.
CREATE TABLE batch_runs (started_at timestamptz NOT NULL DEFAULT now());
CREATE MATERIALIZED VIEW takings AS SELECT region_id, status, count(*), sum(price) FROM jobs GROUP BY 1, 2 WITH NO DATA;

-- It waits for nothing, so its session shows no sign of what it is at.
CREATE FUNCTION compute_for(span interval) RETURNS void LANGUAGE plpgsql AS $$
DECLARE due timestamptz := clock_timestamp() + span;
BEGIN
  WHILE clock_timestamp() < due LOOP END LOOP;
END $$;
