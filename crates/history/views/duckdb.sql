-- Defines a view of each table of one snapshot, and the view `readings`. First run
--   SET VARIABLE history = 'ARCHIVE/v1/ROOT_FINGERPRINT/history';
-- and, for an earlier snapshot than the latest,
--   SET VARIABLE snapshot = 12;
SET VARIABLE history_list = (
    SELECT max(file) FROM glob(getvariable('history') || '/snapshots/'
        || coalesce(lpad(getvariable('snapshot')::VARCHAR, 20, '0'), '0*') || '.parquet')
);
SET VARIABLE history_files = (
    SELECT map(list(table_name), list(paths)) FROM (
        SELECT table_name, list(getvariable('history') || '/' || path) AS paths
        FROM read_parquet(getvariable('history_list')) GROUP BY table_name
    )
);
CREATE OR REPLACE TEMPORARY MACRO read_history(table_name) AS TABLE
    FROM read_parquet(getvariable('history_files')[table_name], hive_partitioning = false);
CREATE OR REPLACE TEMPORARY VIEW facts AS FROM read_history('facts');
CREATE OR REPLACE TEMPORARY VIEW verdicts AS FROM read_history('verdicts');
CREATE OR REPLACE TEMPORARY VIEW conversions AS FROM read_history('conversions');
CREATE OR REPLACE TEMPORARY VIEW gaps AS FROM read_history('gaps');
CREATE OR REPLACE TEMPORARY VIEW daily_statistics AS FROM read_history('daily_statistics');
CREATE OR REPLACE TEMPORARY VIEW daily_volumes AS FROM read_history('daily_volumes');
CREATE OR REPLACE TEMPORARY VIEW series AS FROM read_history('series');
CREATE OR REPLACE TEMPORARY VIEW sites AS FROM read_history('sites');
CREATE OR REPLACE TEMPORARY VIEW site_attributes AS FROM read_history('site_attributes');
CREATE OR REPLACE TEMPORARY VIEW records AS FROM read_history('records');
CREATE OR REPLACE TEMPORARY VIEW snapshot AS FROM read_history('snapshot');
