//! The OpenAPI document against the gateway's responses.

use std::collections::BTreeSet;

use super::*;

/// Returns the documented values of the parameter `format`, each as the end of a query.
fn list_format_queries(document: &Value, operation: &Value) -> Vec<String> {
    let mut parameters = operation["parameters"].as_array().unwrap().iter();
    let Some(parameter) = parameters.find(|parameter| parameter["name"] == "format") else {
        return vec![String::new()];
    };
    let schema = (parameter["schema"]["$ref"].as_str()).map_or(&parameter["schema"], |reference| {
        document.pointer(&reference[1..]).unwrap()
    });
    let names = schema["enum"].as_array().unwrap().iter();
    Vec::from_iter(names.map(|name| format!("&format={}", name.as_str().unwrap())))
}

#[test]
fn documented_formats_work_and_their_content_types_and_headers_are_documented() {
    let cluster = start_cluster_with("id,site,variables,units\na,weir,flow,cfs\n");
    let document = fetch_ok(&cluster, "/openapi.json").parse_json();
    for (name, query) in [
        ("readings", "sensor=a&limit=1"),
        ("latest", "sensor=a"),
        ("summaries", "sensor=a"),
        ("totals", "site=weir&variable=flow"),
        ("export", "day=2020-01-01"),
        ("sites", "limit=1"),
        ("silent-sensors", ""),
    ] {
        let operation = &document["paths"][format!("/api/v1/{name}")]["get"];
        let list_names = |member: &str| {
            let names = operation["responses"]["200"][member]
                .as_object()
                .unwrap()
                .keys();
            BTreeSet::from_iter(names.map(|name| name.to_lowercase()))
        };
        let mut content_types = BTreeSet::new();
        for format_query in list_format_queries(&document, operation) {
            let response = fetch_ok(&cluster, &format!("/api/v1/{name}?{query}{format_query}"));
            let headers = response.headers.to_lowercase();
            for (header, value) in headers.lines().filter_map(|line| line.split_once(": ")) {
                if header == "content-type" {
                    content_types.extend(value.split(';').take(1).map(String::from));
                } else if header.starts_with("pastnet-")
                    || ["link", "content-disposition"].contains(&header)
                {
                    assert!(list_names("headers").contains(header), "{name}: {header}");
                }
            }
        }
        assert_eq!(content_types, list_names("content"), "{name}");
    }
}
