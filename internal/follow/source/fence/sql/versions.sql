-- A digest of the catalogs' rows for each kind of thing and bare name, and apart for each relation.
VERSIONED{xmin}
SELECT kind, name::text, relation, bit_xor(hashint8extended(int8in(xidout(version)), id)) FROM rows GROUP BY kind, name, relation
