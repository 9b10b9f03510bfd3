"""Fills a sensor with many readings in a short time."""

from harness import STATIONS


def start_cluster_with_readings(cluster, reading_count):
    """Starts the stations with a short batch window, and replays reading_count values through sensor-0 until they have verdicts."""
    for name in STATIONS:
        with open(cluster.get_station_path(name, "tuning.toml"), "w") as file:
            file.write("batch_window_ms = 0\n")
    with open(cluster.get_path("values.csv"), "w") as file:
        file.write("value\n" + "10.0\n" * reading_count)
    cluster.run_command("up", "--no-gateway")
    cluster.run_command(
        "replay", "values.csv", "--sensor", "sensor-0", "--column", "value", "--yes"
    )
