"""Uses the dashboard in headless Chromium with a token for one owner's sites."""

from pathlib import Path

from playwright.sync_api import expect

from browser import check_view, open_dashboard
from cluster import create_cluster

SENSORS = """id,site,latitude,longitude,variables,units,owner
meter,weir,44.5,-114,flow;register,cfs;gal,ranch
rival-meter,rival-pump,44.6,-114,flow,cfs,rival
"""


def test_every_panel_shows_only_the_sites_of_the_token(tmp_path: Path) -> None:
    (tmp_path / "sensors.csv").write_text(SENSORS)
    options = ["--stations", "7", "--sensors-file", "sensors.csv", "--sample-period", "1s"]
    with create_cluster(tmp_path, *options) as cluster:
        cluster.run_command("up")
        cluster.run_command("fleet", "--duration", "5s")
        cluster.wait_until_verified("--all")
        row = cluster.query_rows("--sensor", "meter")[0]
        output = cluster.run_command("token", "issue", "--name", "a", "--attribute", "owner:ranch")
        url = cluster.get_status()["gateway_url"] + "/"
        with open_dashboard(url, token=output.split()[-1]) as page:
            refused_urls: list[str] = []
            page.on(
                "response", lambda it: refused_urls.append(it.url) if it.status == 403 else None
            )
            expect(page.locator("#health")).to_contain_text("only the sites of your token")
            for fragment, expected in [
                ("site=weir", "Latest readings in this range"),
                (f"sensor=meter&index={row['index']}&timestamp={row['timestamp']}", "notary "),
                ("cell=0", "has a quorum"),
                ("list=silent", "Silent sensors"),
            ]:
                page.goto(f"{url}#{fragment}")
                expect(page.locator("#panel")).to_contain_text(expected)
                expect(page.locator("[role=alert]:visible")).to_have_count(0)
                assert "rival" not in page.content()
                assert "station-" not in page.content()
                assert "of 0 stations" not in page.content()
            check_view(page, "limited-token")
            selection = ["--site=weir", "--variable=register", "--from", row["timestamp"]]
            cluster.run_command(
                "annotate", *selection, "--max-flow=50 gal/min", "--reason=Test", "--yes"
            )
            page.goto(f"{url}#site=weir&variable=register")
            expect(page.locator("#series-records")).to_contain_text("maximum flow of 50")
            expect(page.get_by_label("Kind of the totals")).to_have_value("counter")
            assert refused_urls == []
            cluster.run_command("token", "revoke", "--name", "a")
            expect(page.locator("#health")).to_contain_text("out of date")
            expect(page.locator("#health")).to_contain_text("expired or been revoked")
