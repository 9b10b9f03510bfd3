//! SensorThings queries.

use serde_json::json;

use super::*;

/// Returns the entities of all pages of a SensorThings collection.
fn fetch_entities(cluster: &Cluster, target: &str) -> Vec<Value> {
    let page = fetch_ok(cluster, target).parse_json();
    let later = page["@iot.nextLink"]
        .as_str()
        .map(|link| fetch_entities(cluster, link));
    [
        page["value"].as_array().unwrap().clone(),
        later.unwrap_or_default(),
    ]
    .concat()
}

#[test]
fn sensor_things_queries_filter_order_and_page() {
    let sensors = SENSORS.lines().zip(["owner", "Farm", "Mill"]);
    let cluster = start_cluster_with(&String::from_iter(
        sensors.map(|(line, owner)| format!("{line},{owner}\n")),
    ));
    let rows = query_stage_rows(&cluster);
    let timestamps = list_members(&rows, "/timestamp");
    let fetch_times = |query: &str| {
        list_members(
            &fetch_entities(&cluster, &format!("{OBSERVATIONS}?{query}")),
            "/phenomenonTime",
        )
    };
    assert_eq!(fetch_times("$top=3"), timestamps);
    assert_eq!(
        fetch_times("$top=3&$skip=2&$orderby=phenomenonTime desc"),
        timestamps.iter().rev().skip(2).cloned().collect::<Vec<_>>()
    );
    let [from, to] = [2, 9].map(|index| timestamps[index].as_str().unwrap());
    let filter = format!(
        "$filter=phenomenonTime gt {from} and phenomenonTime le {to} and parameters/verdict eq 'verified'"
    );
    assert_eq!(fetch_times(&format!("{filter}&$top=2")), timestamps[3..=9]);
    assert_eq!(
        fetch_ok(
            &cluster,
            &format!("{OBSERVATIONS}?{filter}&$count=true&$top=0")
        )
        .parse_json(),
        json!({ "@iot.count": 7, "value": [] })
    );
    assert!(
        fetch_times("$filter=parameters/verdict ne 'verified' or parameters/reason ne null")
            .is_empty()
    );

    let all_times = list_members(
        &fetch_ok(&cluster, "/api/v1/readings?sensor=a&sensor=b&format=jsonl").parse_rows(),
        "/timestamp",
    );
    let merged = list_members(
        &fetch_entities(
            &cluster,
            "/sta/v1.1/Observations?$orderby=phenomenonTime&$top=5",
        ),
        "/phenomenonTime",
    );
    assert!(
        merged.len() == all_times.len()
            && merged.is_sorted_by_key(|time| time.as_str().map(String::from))
    );
    assert_eq!(
        fetch_entities(&cluster, "/sta/v1.1/Observations?$top=11").len(),
        all_times.len()
    );

    let grouped = "/sta/v1.1/Observations?$orderby=Datastream/id desc,phenomenonTime desc&$top=7";
    let grouped = list_members(&fetch_entities(&cluster, grouped), "/phenomenonTime");
    // The rows of `a` alternate between its two variables, and those of `b` follow.
    let (times_of_a, times_of_b) = all_times.split_at(2 * timestamps.len());
    let descending = times_of_b
        .iter()
        .rev()
        .chain(times_of_a.iter().rev().step_by(2).cycle());
    assert_eq!(
        grouped,
        Vec::from_iter(descending.take(all_times.len()).cloned())
    );
    assert_eq!(
        fetch_times("$filter=phenomenonTime gt now() sub duration'P1D'"),
        timestamps
    );
    let arrays = fetch_entities(
        &cluster,
        &format!("{OBSERVATIONS}?$resultFormat=dataArray&$select=result,phenomenonTime&$top=7"),
    );
    assert_eq!(
        (&arrays[0]["components"], &arrays[0]["dataArray@iot.count"]),
        (&json!(["result", "phenomenonTime"]), &json!(7))
    );
    let array_rows = arrays
        .iter()
        .flat_map(|array| array["dataArray"].as_array().unwrap());
    assert_eq!(
        list_members(&Vec::from_iter(array_rows.cloned()), "/1"),
        timestamps
    );
    let [first, last] =
        [timestamps.first(), timestamps.last()].map(|time| time.unwrap().as_str().unwrap());
    for (target, expected) in [
        (
            "Datastreams('a:0')?$select=id,phenomenonTime",
            json!({ "@iot.id": "a:0", "phenomenonTime": format!("{first}/{last}") }),
        ),
        (
            "Datastreams('a:1')/unitOfMeasurement/name",
            json!({ "name": "degC" }),
        ),
        (
            "Things('007')/properties",
            json!({ "properties": { "owner": "Mill" } }),
        ),
        (
            "Things?$filter=properties/owner eq 'Mill'&$select=id",
            json!({ "value": [{ "@iot.id": "007" }] }),
        ),
    ] {
        assert_eq!(
            fetch_ok(&cluster, &format!("/sta/v1.1/{target}")).parse_json(),
            expected,
            "{target}"
        );
    }

    let polygon = "geography'POLYGON((-75 40,-74 40,-74 41,-75 41,-75 40))'";
    let site = json!(["O'Neil/1 (east)"]);
    for (target, expected) in [
        (
            format!("Locations?$filter=st_within(location,{polygon})"),
            site.clone(),
        ),
        (
            format!("Things?$filter=not geo.intersects(Locations/location,{polygon})"),
            json!(["007"]),
        ),
        (
            "Things?$filter=Datastreams/ObservedProperty/name eq 'temperature'".into(),
            site,
        ),
        (
            "Datastreams?$orderby=ObservedProperty/name,id desc&$top=1".into(),
            json!(["b:0", "a:0", "a:1"]),
        ),
        (
            "Things('O''Neil/1 (east)')/Datastreams?$filter=unitOfMeasurement/symbol eq 'degC'"
                .into(),
            json!(["a:1"]),
        ),
    ] {
        assert_eq!(
            json!(list_members(
                &fetch_entities(&cluster, &format!("/sta/v1.1/{target}")),
                "/@iot.id"
            )),
            expected,
            "{target}"
        );
    }
    let in_box =
        format!("/sta/v1.1/Observations?$filter=st_within(FeatureOfInterest/feature,{polygon})");
    assert_eq!(fetch_entities(&cluster, &in_box).len(), 2 * rows.len());

    let expand = "$select=name&$expand=Datastreams($select=id;$top=1;$expand=Observations($top=1;$orderby=phenomenonTime desc))";
    let things = fetch_entities(&cluster, &format!("/sta/v1.1/Things?{expand}"));
    let latest = &things[1]["Datastreams"][0]["Observations"][0];
    assert_eq!(
        (&latest["phenomenonTime"], &latest["result"]),
        (timestamps.last().unwrap(), &rows.last().unwrap()["value"])
    );
    assert_eq!(
        fetch_ok(&cluster, latest["@iot.selfLink"].as_str().unwrap()).parse_json()["@iot.id"],
        latest["@iot.id"]
    );
    assert_eq!(
        fetch_entities(
            &cluster,
            things[1]["Datastreams@iot.nextLink"].as_str().unwrap()
        )[0]["@iot.id"],
        "a:1"
    );

    for target in [
        "/sta/v1.1/Things?$filter=length(name) gt 1",
        "/sta/v1.1/Things?$search=a",
        "/api/v1/readings?sensor=a&verdikt=verified",
    ] {
        assert_eq!(
            send_request(&cluster, target).parse_json()["error"]["code"],
            "unsupported_query",
            "{target}"
        );
    }
    assert_eq!(
        send_request(&cluster, "/sta/v1.1/Things('007')/Datastreams('a:0')").status,
        404
    );
}

#[test]
fn count_is_exact_when_the_order_interleaves_the_datastreams_of_two_sensors() {
    let cluster = start_cluster_with(
        "id,site,variables,units\nwell,a,stage;temperature,m;degC\nwell:0b,b,stage,m\n",
    );
    let target = "/sta/v1.1/Observations?$count=true&$top=10000&$orderby=Datastream/id";
    let page = fetch_ok(&cluster, target).parse_json();
    assert_eq!(page["@iot.count"], page["value"].as_array().unwrap().len());
}

#[test]
fn numeric_attributes_are_ordered_as_numbers_and_a_null_property_has_no_content() {
    let cluster = create_cluster_with("id,depth\na,5\nb,100\nc,020\nd,deep\n");
    for (query, expected) in [
        ("$filter=properties/depth gt 10", "b c"),
        ("$filter=properties/depth le '20'", "a c"),
        ("$filter=properties/depth eq 20", "c"),
        ("$filter=properties/depth eq '20'", ""),
        ("$filter=properties/depth ne 20", "a b d"),
        ("$filter=startswith(properties/depth,'0')", "c"),
        ("$orderby=properties/depth desc", "b c a d"),
    ] {
        let things = fetch_entities(&cluster, &format!("/sta/v1.1/Things?{query}"));
        let ids = things
            .iter()
            .map(|thing| thing["@iot.id"].as_str().unwrap());
        assert_eq!(Vec::from_iter(ids).join(" "), expected, "{query}");
    }
    for suffix in ["", "/$value"] {
        let target = format!("/sta/v1.1/Datastreams('a:0')/phenomenonTime{suffix}");
        let response = send_request(&cluster, &target);
        assert_eq!((response.status, response.body.as_str()), (204, ""));
    }
}
