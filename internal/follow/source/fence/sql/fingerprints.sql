-- For each catalog with rows that belong to relations: those relations, and the transactions that wrote the rows.
-- Zero stands for every relation. Nothing is joined, hashed or grouped, which makes it several times as quick as shares.sql.
SELECT array_agg(oid), array_agg(xmin) FROM pg_class WHERE oid >= 16384 AND relnamespace <> 'pg_toast'::regnamespace
UNION ALL SELECT array_agg(polrelid), array_agg(xmin) FROM pg_policy
UNION ALL SELECT array_agg(ev_class), array_agg(xmin) FROM pg_rewrite
UNION ALL SELECT array_agg(inhparent), array_agg(xmin) FROM pg_inherits
UNION ALL SELECT array_agg(indrelid), array_agg(xmin) FROM pg_index
UNION ALL SELECT array_agg(conrelid), array_agg(xmin) FROM pg_constraint WHERE conrelid >= 16384
UNION ALL SELECT array_agg(stxrelid), array_agg(xmin) FROM pg_statistic_ext
UNION ALL SELECT array_agg(prrelid), array_agg(xmin) FROM pg_publication_rel
UNION ALL SELECT array_agg(0::oid), array_agg(xmin) FROM pg_publication
-- A rewrite of a catalog moves its rows.
UNION ALL SELECT '{0}', ARRAY[xidin(oidout(pg_relation_filenode(moved)))] FROM unnest('{pg_class, pg_attribute}'::regclass[]) moved
