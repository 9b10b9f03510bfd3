//! What a commit to a deployment directory includes.

use pastnet_deployment::{
    ChangeBuilder, Deployment, DeploymentEditor, DeploymentSpec, StationDirectory,
    generate_stations,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

#[test]
fn new_station_is_committed_only_with_its_prepared_files() {
    let directory = tempfile::tempdir().unwrap();
    let deployment = Deployment::create(directory.path(), &DeploymentSpec::generate(7, 1)).unwrap();
    let mut builder = ChangeBuilder::new(
        deployment.load_registry().unwrap(),
        deployment.load_coverage().unwrap(),
        deployment.load_root_key().unwrap(),
        1_800_000_000_000,
    );
    let stations = generate_stations(7, 1);
    (builder.add_stations(&stations, &mut ChaCha8Rng::seed_from_u64(1))).unwrap();
    let (change, editor) = (
        builder.finish(),
        DeploymentEditor::open(&deployment).unwrap(),
    );

    let result = editor.commit_prepared(&change, |_| anyhow::bail!("interrupted"));
    assert!(result.is_err() && deployment.open_station("station-7").is_err());
    assert!(deployment.list_unpublished_changes().unwrap().is_empty());

    let get_path = |station: &StationDirectory| station.get_data_directory().join("catalog");
    (editor.commit_prepared(&change, |station| {
        Ok(std::fs::write(get_path(station), "")?)
    }))
    .unwrap();
    assert!(get_path(&deployment.open_station("station-7").unwrap()).exists());
}
