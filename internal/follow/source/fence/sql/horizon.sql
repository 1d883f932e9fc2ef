-- What may have changed the number of dead rows unseen.
--
-- That is whatever keeps them from being cleared, first in this database's catalogs and then in the shared ones: the oldest
-- transaction ID that is surely kept, and all that may be kept up to there. VACUUM and senders keep none of
-- their own, and a session that waits for a lock may be a VACUUM.
WITH slots AS MATERIALIZED (
  SELECT xmin, catalog_xmin, active_pid FROM pg_replication_slots WHERE wal_status IS DISTINCT FROM 'lost'
), kept (id, sure, here) AS MATERIALIZED (
  SELECT unnest(ARRAY[xmin, catalog_xmin]), true, true FROM slots
  UNION ALL SELECT backend_xmin,
    usesysid IS NOT NULL AND pid NOT IN (SELECT active_pid FROM slots WHERE active_pid IS NOT NULL)
      AND pid NOT IN (SELECT pid FROM pg_stat_get_progress_info('VACUUM')) AND cardinality(pg_blocking_pids(pid)) = 0,
    datid IS NULL OR datid = (SELECT oid FROM pg_database WHERE datname = current_database())
  FROM pg_stat_get_activity(NULL) WHERE age(backend_xmin) > (SELECT max(age(catalog_xmin)) FROM slots WHERE catalog_xmin IS NOT NULL)
    AND backend_xmin IS NOT NULL)
SELECT coalesce(oldest, '0'), ARRAY(SELECT DISTINCT int8in(xidout(id)) FROM kept WHERE (here OR shared) AND id IS NOT NULL AND age(id) >= age(oldest) ORDER BY 1)
FROM (VALUES (false), (true)) catalogs (shared)
LEFT JOIN LATERAL (SELECT id AS oldest FROM kept WHERE sure AND (here OR shared) AND id IS NOT NULL ORDER BY age(id) DESC LIMIT 1) surely ON true
ORDER BY shared
