-- For the tables in $1, the fields Rows and Spellings of catalog.Stamp.
WITH RECURSIVE columns AS MATERIALIZED (
  SELECT attrelid, attnum, attgenerated, xmin, CASE WHEN attisdropped OR attgenerated = 'v'
    OR attgenerated = 's' AND int4in(textout(current_setting('server_version_num'))) < 180000 THEN 0 ELSE atttypid END AS type
  FROM pg_attribute WHERE attrelid = ANY ($1::oid[]) AND attnum > 0
), parts (whole, part) AS (
  SELECT DISTINCT type, type FROM columns WHERE type >= 16384
  UNION SELECT whole, inside.id FROM parts JOIN pg_type t ON t.oid = part, LATERAL (
    VALUES (t.typelem), (t.typbasetype)
    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
    UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) inside (id)
  WHERE inside.id >= 16384
), spelled AS MATERIALIZED (
  SELECT whole, part, typrelid FROM parts JOIN pg_type t ON t.oid = part WHERE typtype IN ('e', 'c')
)
SELECT json_build_object(
  'rows', (SELECT json_object_agg(c.oid, json_build_object('file', relfilenode::int8, 'columns', digest, 'types', types, 'spelled', s.parts, 'formulas', formulas,
      'unique', (SELECT array_agg(indexrelid::int8 ORDER BY CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END DESC, indexrelid)
        FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indisunique AND indimmediate),
      'key', (SELECT coalesce(k.oid, indexrelid)::int8 FROM pg_index
        LEFT JOIN pg_constraint k ON conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')
        WHERE indrelid = c.oid AND indisvalid AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END)))
    FROM pg_class c
    LEFT JOIN (SELECT attrelid, bit_xor(hashint8extended(int8in(xidout(xmin)), attnum)) AS digest, array_agg(type::int8 ORDER BY attnum) AS types,
        json_object_agg(attnum - 1, (SELECT oid::int8 FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)) FILTER (WHERE attgenerated = 's') AS formulas
      FROM columns GROUP BY 1) a ON a.attrelid = c.oid
    LEFT JOIN (SELECT attrelid, array_agg(DISTINCT part::int8) AS parts FROM columns JOIN spelled ON whole = type GROUP BY 1) s ON s.attrelid = c.oid
    WHERE c.oid = ANY ($1::oid[])),
  'spellings', (SELECT json_object_agg(part, ARRAY(
      SELECT concat(oid, ' ', xmin) FROM pg_enum WHERE enumtypid = part
      UNION ALL SELECT array_agg(atttypid ORDER BY attnum)::text FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 HAVING typrelid <> 0
      ORDER BY 1))
    FROM (SELECT DISTINCT part, typrelid FROM spelled) s))
