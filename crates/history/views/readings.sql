-- The rows of `pastnet query`, for DuckDB and Spark. Every table must be at one snapshot.
CREATE OR REPLACE TEMPORARY VIEW readings AS
SELECT
    s.site AS site,
    s.sensor AS sensor,
    f.index AS index,
    f.timestamp AS timestamp,
    s.variable AS variable,
    CASE
        WHEN f.received_delay_s IS NULL THEN NULL
        WHEN c.mantissa IS NULL THEN f.mantissa / power(10, f.scale)
        ELSE c.value
    END AS value,
    s.unit AS unit,
    coalesce(v.verdict, 'verified') AS verdict,
    v.reason AS reason,
    date_trunc('second', f.timestamp) + f.received_delay_s * INTERVAL '1' SECOND AS received_at,
    coalesce(f.clock_error_ms, CASE WHEN v.verdict IS NULL THEN f.proved_clock_error_ms END) AS clock_error_ms,
    CASE
        WHEN f.received_delay_s IS NOT NULL THEN NULL
        WHEN c.mantissa IS NULL THEN f.mantissa / power(10, f.scale)
        ELSE c.value
    END AS claimed_value,
    coalesce(c.qualifier, s.qualifier) AS qualifier,
    CASE
        WHEN f.received_delay_s IS NULL OR s.is_excluded THEN NULL
        WHEN c.mantissa IS NULL THEN f.mantissa / power(10, f.scale)
        ELSE c.corrected_value
    END AS corrected_value,
    s.rating AS rating
FROM facts AS f
JOIN series AS s
    ON s.sensor_id = f.sensor_id AND s.channel = f.channel
    AND s.start_time <= f.timestamp AND f.timestamp < s.end_time
LEFT JOIN verdicts AS v
    ON v.sensor_id = f.sensor_id AND v.partition_id = f.partition_id AND v.variant = f.variant
    AND v.start_time <= f.timestamp AND f.timestamp < v.end_time
LEFT JOIN conversions AS c
    ON c.sensor_id = f.sensor_id AND c.partition_id = f.partition_id AND c.conversion_id = s.conversion_id
    AND c.mantissa = f.mantissa AND c.scale = f.scale
WHERE f.channel_count > 0 AND NOT coalesce(v.is_omitted, false);
