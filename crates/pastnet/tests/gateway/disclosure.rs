//! Seeded moves, sales, shared sites and voided devices. Every text and position is a unique marker, and no
//! exhibit, records file or list of voided items may have one that is not its recipient's.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::scopes::{assert_no_secret, decode_response, run_line};
use super::tokens::{issue_token, send_with_token};
use super::*;

const HEADER: &str = "id,site,latitude,longitude,variables,units,owner,note,parallel meter";
const SITE_COUNT: usize = 5;
const OWNER_COUNT: usize = 3;

/// One description of a device.
struct Placement {
    device: String,
    site: usize,
    owner: usize,
    /// Its note and its latitude.
    markers: [String; 2],
}

#[derive(Default)]
struct Basin {
    placements: Vec<Placement>,
    /// The site of each flag's text and reason.
    annotations: Vec<(usize, String)>,
}

fn format_site(site: usize) -> String {
    format!("site-{site}-marker")
}

fn format_owner(owner: usize) -> String {
    format!("owner-{owner}-marker")
}

impl Basin {
    /// Returns the row of the sensor table.
    fn place_device(&mut self, device: &str, site: usize, owner: usize) -> String {
        let index = self.placements.len();
        let markers = [format!("note-{index}-marker"), format!("41.7{index:02}391")];
        let [note, latitude] = &markers;
        let (site_name, owner_name) = (format_site(site), format_owner(owner));
        let row =
            format!("{device},{site_name},{latitude},-74.5,flow,l/s,{owner_name},{note},yes\n");
        let device = device.to_owned();
        self.placements.push(Placement {
            device,
            site,
            owner,
            markers,
        });
        row
    }

    fn add_device(&mut self, site: usize, owner: usize) -> String {
        self.place_device(
            &format!("device-{}-marker", self.placements.len()),
            site,
            owner,
        )
    }

    /// Returns the present site and owner of each device.
    fn list_devices(&self) -> BTreeMap<String, (usize, usize)> {
        (self
            .placements
            .iter()
            .map(|it| (it.device.clone(), (it.site, it.owner))))
        .collect()
    }

    fn annotate_site(&mut self, cluster: &Cluster, site: usize) {
        let marker = format!("annotation-{}-marker", self.annotations.len());
        let range = "--from 2020-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";
        let site_name = format_site(site);
        run_line(
            cluster,
            &format!(
                "annotate --site {site_name} --variable flow {range} --flag {marker} --reason {marker} --yes"
            ),
        );
        self.annotations.push((site, marker));
    }

    /// Returns the markers that no placement for which `is_known` holds has, and those of the annotations
    /// outside `own_sites`.
    fn list_secrets(
        &self,
        own_sites: &BTreeSet<usize>,
        is_known: impl Fn(&Placement) -> bool,
    ) -> Vec<String> {
        let list_markers = |it: &Placement| {
            let names = [
                it.device.clone(),
                format_site(it.site),
                format_owner(it.owner),
            ];
            names.into_iter().chain(it.markers.clone())
        };
        let known = self.placements.iter().filter(|it| is_known(it));
        let known = BTreeSet::from_iter(known.flat_map(list_markers));
        let descriptions =
            (self.placements.iter().flat_map(list_markers)).filter(|it| !known.contains(it));
        let annotations = self
            .annotations
            .iter()
            .filter(|it| !own_sites.contains(&it.0));
        descriptions
            .chain(annotations.map(|it| it.1.clone()))
            .collect()
    }
}

fn write_table(cluster: &Cluster, rows: &str) {
    std::fs::write(cluster.get_path("sensors.csv"), format!("{HEADER}\n{rows}")).unwrap();
}

fn start_basin(seed: u64) -> (Cluster, Basin) {
    let (mut basin, mut random) = (Basin::default(), ChaCha8Rng::seed_from_u64(seed));
    let rows = (0..SITE_COUNT)
        .chain([0, 1])
        .map(|site| basin.add_device(site, site % OWNER_COUNT));
    let cluster = create_cluster_with(&format!("{HEADER}\n{}", String::from_iter(rows)));
    let moving_devices = Vec::from_iter(
        basin.placements[SITE_COUNT..]
            .iter()
            .map(|it| it.device.clone()),
    );
    run_line(
        &cluster,
        "key issue --role operator --name field --output field.key",
    );
    for step in 0..8 {
        let (site, devices) = (random.random_range(0..SITE_COUNT), basin.list_devices());
        let owner = devices[&basin.placements[site].device].1;
        let other_owner = (owner + random.random_range(1..OWNER_COUNT)) % OWNER_COUNT;
        let mut command = cluster.build_command(&["add", "--sensors-file", "sensors.csv", "--yes"]);
        let rows = match step {
            // A shared site, and one whose second owner's device is voided later.
            2 => basin.add_device(site, other_owner),
            5 => {
                command.env("PASTNET_OPERATOR_KEY", "field.key");
                basin.add_device(site, other_owner)
            }
            3 => {
                command.arg("--update");
                let sold = devices.iter().filter(|(_, it)| **it == (site, owner));
                sold.map(|(name, _)| basin.place_device(name, site, other_owner))
                    .collect()
            }
            _ => {
                command.args(["--update", "--keep-records"]);
                basin.place_device(&moving_devices[step % 2], site, owner)
            }
        };
        write_table(&cluster, &rows);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        basin.annotate_site(&cluster, site);
    }
    run_line(
        &cluster,
        "key revoke --name field --void-from 2020-01-01T00:00:00Z --reason lost --yes",
    );
    (cluster, basin)
}

/// Returns the body of a successful response, after checking every decoded byte of it.
fn fetch_checked(
    cluster: &Cluster,
    token: &str,
    target: &str,
    secrets: &[String],
) -> Option<Vec<u8>> {
    let response = send_with_token(cluster, token, &format!("/api/v1/{target}"));
    assert_no_secret(&decode_response(&response), secrets, target);
    assert!(
        [200, 403, 404, 409].contains(&response.status),
        "{target}: {}",
        response.body
    );
    (response.status == 200).then_some(response.body_bytes)
}

fn check_sites(cluster: &Cluster, basin: &Basin) {
    let token = issue_token(cluster, &["--name", "observatory"]);
    let root = cluster.open_deployment().get_root_fingerprint();
    for site in 0..SITE_COUNT {
        // A device's own descriptions prove when it had the site.
        let placements = basin.placements.iter().filter(|it| it.site == site);
        let devices = BTreeSet::from_iter(placements.map(|it| &it.device));
        let secrets = basin.list_secrets(&[site].into(), |it| devices.contains(&it.device));
        let name = format_site(site);
        let fetch_file = |route: &str| {
            common::wait_for(route, || {
                fetch_checked(cluster, &token, &format!("{route}?site={name}"), &secrets)
                    .ok_or(name.clone())
            })
        };
        std::fs::write(cluster.get_path("exhibit.zip"), fetch_file("exhibit")).unwrap();
        let from_command = cluster.run_ok(&["records", "exhibit.zip"]);
        assert_no_secret(&from_command, &secrets, "pastnet records");
        for (_, marker) in basin.annotations.iter().filter(|it| it.0 == site) {
            assert!(from_command.contains(marker), "{name} lacks {marker}");
        }
        for bytes in [fetch_file("records"), from_command.into_bytes()] {
            std::fs::write(cluster.get_path("records.json"), bytes).unwrap();
            run_line(
                cluster,
                &format!("verify exhibit.zip --root {root} --site {name} --records records.json"),
            );
        }
    }
}

fn check_owners(seed: u64) {
    let (cluster, basin) = &start_basin(seed);
    let token = issue_token(cluster, &["--name", "observatory"]);
    wait_until("the gateway has the revocation", || {
        (0..SITE_COUNT).any(|site| {
            let target = format!("/api/v1/voided?site={}&variable=flow", format_site(site));
            send_with_token(cluster, &token, &target)
                .body
                .contains("device-")
        })
    });
    let mut served_routes = BTreeSet::new();
    for owner in BTreeSet::from_iter(basin.list_devices().values().map(|it| it.1)) {
        let name = format_owner(owner);
        let token = issue_token(
            cluster,
            &["--name", &name, "--attribute", &format!("owner:{name}")],
        );
        let own = Vec::from_iter(basin.placements.iter().filter(|it| it.owner == owner));
        let sites = BTreeSet::from_iter(own.iter().map(|it| it.site));
        let secrets = basin.list_secrets(&sites, |it| it.owner == owner);
        let mut selections =
            BTreeSet::from_iter(own.iter().map(|it| format!("sensor={}", it.device)));
        selections.extend(
            sites
                .iter()
                .map(|site| format!("site={}", format_site(*site))),
        );
        for selection in selections {
            for (route, options) in [
                ("exhibit", ""),
                ("records", ""),
                ("voided", "&variable=flow"),
            ] {
                if route != "voided" || selection.starts_with("site") {
                    let body = fetch_checked(
                        cluster,
                        &token,
                        &format!("{route}?{selection}{options}"),
                        &secrets,
                    );
                    served_routes.extend(body.map(|_| route));
                }
            }
        }
    }
    assert_eq!(served_routes.len(), 3, "{served_routes:?}");
}

#[test]
fn no_output_has_a_marker_of_another_site() {
    let (cluster, basin) = start_basin(1);
    check_sites(&cluster, &basin);
}

#[test]
fn no_output_has_a_marker_of_another_owner_with_seed_1() {
    check_owners(1);
}

#[test]
fn no_output_has_a_marker_of_another_owner_with_seed_2() {
    check_owners(2);
}
