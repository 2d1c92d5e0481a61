-- The parts of PostgreSQL's catalog that clients read. There is one database, one schema, and one owner.
-- views.rs writes the lists named pg_shardcount_*.

CREATE VIEW pg_class AS
SELECT oid, name AS relname, 2200 AS relnamespace, 10 AS relowner, kind AS relkind, 'p' AS relpersistence,
       'd' AS relreplident, 0 AS relam, 0 AS reltype, 0 AS reloftype, 0 AS reltablespace, 0 AS reltoastrelid,
       0 AS relchecks, -1 AS reltuples, 0 AS relpages, false AS relhasindex, false AS relhasrules, false AS relhastriggers,
       false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition,
       NULL::text AS reloptions, NULL::text AS relacl, NULL::text AS relpartbound
FROM pg_shardcount_tables;

CREATE VIEW pg_attribute AS
SELECT oid AS attrelid, name AS attname, place AS attnum, type AS atttypid, modifier AS atttypmod,
       NOT nullable AS attnotnull, false AS atthasdef, false AS attisdropped, 0 AS attcollation, -1 AS attstattarget,
       '' AS attidentity, '' AS attgenerated, '' AS attcompression, 'p' AS attstorage, NULL::text AS attacl,
       length AS attlen, 0 AS attndims, true AS attislocal, 0 AS attinhcount
FROM pg_shardcount_columns;

CREATE VIEW pg_type AS
SELECT oid, name AS typname, array_oid AS typarray, 11 AS typnamespace, 10 AS typowner, 'b' AS typtype, ',' AS typdelim,
       element AS typelem, 0 AS typrelid, 0 AS typbasetype, 0 AS typcollation, -1 AS typtypmod, false AS typnotnull,
       NULL::text AS typdefault, length AS typlen, category AS typcategory, stem || 'in' AS typinput,
       stem || 'out' AS typoutput, stem || 'recv' AS typreceive, stem || 'send' AS typsend, 0 AS typndims,
       length BETWEEN 1 AND 8 AS typbyval, true AS typisdefined
FROM pg_shardcount_types;

-- A column that names a function has that name as its value, so here the name stands for the number too.
CREATE VIEW pg_shardcount_receivers AS
SELECT DISTINCT stem || 'recv' AS oid, stem || 'recv' AS proname, 11 AS pronamespace, 10 AS proowner FROM pg_shardcount_types;

CREATE VIEW pg_namespace AS
SELECT oid, nspname, 10 AS nspowner, NULL::text AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS list (oid, nspname);

CREATE VIEW pg_database AS
SELECT 1 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider, 'C' AS datcollate,
       'C' AS datctype, true AS datallowconn, false AS datistemplate, NULL::text AS daticulocale,
       NULL::text AS daticurules, NULL::text AS datacl;

CREATE VIEW pg_roles AS
SELECT 10 AS oid, 'admin' AS rolname, true AS rolcanlogin, true AS rolinherit, false AS rolsuper, false AS rolcreaterole,
       false AS rolcreatedb, false AS rolreplication, false AS rolbypassrls, -1 AS rolconnlimit,
       NULL::timestamp AS rolvaliduntil;

CREATE VIEW pg_cursors AS SELECT name FROM pg_shardcount_cursors;

-- Only the session's present values are known here. A search path has one meaning, whatever its value.
CREATE VIEW pg_settings AS
SELECT name, setting, CASE name WHEN 'search_path' THEN '"$user", public' END AS reset_val FROM pg_shardcount_settings;

-- No statistics are kept.
CREATE VIEW pg_stat_user_tables AS
SELECT oid AS relid, 'public' AS schemaname, name AS relname, NULL::bigint AS n_live_tup FROM pg_shardcount_tables WHERE kind = 'r';

CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, name AS tablename, 'admin' AS tableowner, NULL::text AS tablespace, false AS hasindexes,
       false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_shardcount_tables WHERE kind = 'r';

CREATE VIEW pg_views AS
SELECT 'public' AS schemaname, name AS viewname, 'admin' AS viewowner, pg_get_viewdef(oid) AS definition
FROM pg_shardcount_tables WHERE kind = 'v';

CREATE VIEW information_schema.character_sets AS
SELECT NULL::text AS character_set_catalog, NULL::text AS character_set_schema, 'UTF8' AS character_set_name,
       'UCS' AS character_repertoire, 'UTF8' AS form_of_use;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, 'admin' AS schema_owner FROM pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, name AS table_name,
       CASE kind WHEN 'v' THEN 'VIEW' ELSE 'BASE TABLE' END AS table_type, 'NO' AS is_insertable_into
FROM pg_shardcount_tables;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
       definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, t.name AS table_name, c.name AS column_name,
       place AS ordinal_position, NULL::text AS column_default,
       CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable, format_type(type, NULL) AS data_type,
       NULL::int AS character_maximum_length,
       CASE y.name WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float8' THEN 53
                   WHEN 'numeric' THEN (modifier - 4) / 65536 END AS numeric_precision,
       CASE WHEN y.name LIKE 'int_' THEN 0 WHEN y.name = 'numeric' THEN (modifier - 4) % 65536 END AS numeric_scale,
       CASE y.name WHEN 'date' THEN 0 WHEN 'timestamp' THEN 6 WHEN 'timestamptz' THEN 6 END AS datetime_precision, y.name AS udt_name,
       'pg_catalog' AS udt_schema, 'NO' AS is_identity, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM pg_shardcount_columns c JOIN pg_shardcount_tables t ON t.oid = c.oid JOIN pg_shardcount_types y ON y.oid = type;

-- Things of which there are none. They need only the columns that outer joins ask for: see empty.rs.

CREATE VIEW pg_am AS SELECT 0 AS oid, '' AS amname WHERE false;
CREATE VIEW pg_attrdef AS SELECT 0 AS oid, 0 AS adrelid, 0 AS adnum, '' AS adbin WHERE false;
CREATE VIEW pg_auth_members AS SELECT 0 AS roleid, 0 AS member WHERE false;
CREATE VIEW pg_collation AS SELECT 0 AS oid, '' AS collname, 0 AS collnamespace, 0 AS collowner WHERE false;
CREATE VIEW pg_constraint AS
SELECT 0 AS oid, '' AS conname, '' AS contype, 0 AS conrelid, 0 AS confrelid, 0 AS conindid, 0 AS contypid WHERE false;
CREATE VIEW pg_depend AS
SELECT 0 AS classid, 0 AS objid, 0 AS objsubid, 0 AS refclassid, 0 AS refobjid, 0 AS refobjsubid, '' AS deptype WHERE false;
CREATE VIEW pg_description AS SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false;
CREATE VIEW pg_enum AS SELECT 0 AS oid, 0 AS enumtypid, '' AS enumlabel WHERE false;
CREATE VIEW pg_extension AS SELECT 0 AS oid, '' AS extname, '' AS extversion, 0 AS extowner WHERE false;
CREATE VIEW pg_index AS SELECT 0 AS indexrelid, 0 AS indrelid WHERE false;
CREATE VIEW pg_indexes AS SELECT '' AS schemaname, '' AS tablename, '' AS indexname, '' AS indexdef WHERE false;
CREATE VIEW pg_inherits AS SELECT 0 AS inhrelid, 0 AS inhparent WHERE false;
CREATE VIEW pg_matviews AS SELECT '' AS schemaname, '' AS matviewname WHERE false;
CREATE VIEW pg_opclass AS SELECT 0 AS oid, '' AS opcname, 0 AS opcowner WHERE false;
CREATE VIEW pg_policies AS SELECT '' AS schemaname, '' AS tablename, '' AS policyname WHERE false;
CREATE VIEW pg_policy AS SELECT 0 AS oid, '' AS polname, 0 AS polrelid WHERE false;
CREATE VIEW pg_proc AS SELECT 0 AS oid, '' AS proname, 0 AS pronamespace, 0 AS proowner WHERE false;
CREATE VIEW pg_publication AS SELECT 0 AS oid, '' AS pubname, 0 AS pubowner WHERE false;
CREATE VIEW pg_publication_namespace AS SELECT 0 AS oid, 0 AS pnpubid, 0 AS pnnspid WHERE false;
CREATE VIEW pg_publication_rel AS SELECT 0 AS oid, 0 AS prpubid, 0 AS prrelid WHERE false;
CREATE VIEW pg_range AS SELECT 0 AS rngtypid, 0 AS rngsubtype, 0 AS rngmultitypid WHERE false;
CREATE VIEW pg_rewrite AS SELECT 0 AS oid, '' AS rulename, 0 AS ev_class WHERE false;
CREATE VIEW pg_sequence AS SELECT 0 AS seqrelid WHERE false;
CREATE VIEW pg_shdescription AS SELECT 0 AS objoid, 0 AS classoid, '' AS description WHERE false;
CREATE VIEW pg_statistic_ext AS SELECT 0 AS oid, '' AS stxname, 0 AS stxrelid, 0 AS stxowner WHERE false;
CREATE VIEW pg_tablespace AS SELECT 0 AS oid, '' AS spcname, 0 AS spcowner WHERE false;
CREATE VIEW pg_trigger AS SELECT 0 AS oid, '' AS tgname, 0 AS tgrelid WHERE false;
CREATE VIEW information_schema.table_constraints AS
SELECT '' AS constraint_name, '' AS table_schema, '' AS table_name, '' AS constraint_type WHERE false;
CREATE VIEW information_schema.key_column_usage AS
SELECT '' AS constraint_name, '' AS table_schema, '' AS table_name, '' AS column_name WHERE false;
CREATE VIEW information_schema.constraint_column_usage AS
SELECT '' AS constraint_name, '' AS table_schema, '' AS table_name, '' AS column_name WHERE false;
CREATE VIEW information_schema.referential_constraints AS SELECT '' AS constraint_schema, '' AS constraint_name WHERE false;
