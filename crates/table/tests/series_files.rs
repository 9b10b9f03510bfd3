//! Files of ratings and of annotations.

use std::path::Path;

use pastnet_evidence::{Curve, Rating, SeriesEffect};
use pastnet_protocol::Decimal;
use pastnet_table::logger::DecimalSeparator;
use pastnet_table::{
    Annotation, Interpolation, RatingOptions, SeriesFileError, read_annotations, read_rating,
};

const USGS_RATING: &str = include_str!("../../../samples/usgs_01594440_rating.rdb");
const OFFSET_LINE: &str = "OFFSET1=2.000000E+00";

fn read_text<T>(
    text: &str,
    read: impl Fn(&Path) -> Result<T, SeriesFileError>,
) -> Result<T, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file.csv");
    std::fs::write(&path, text).unwrap();
    read(&path).map_err(|error| error.to_string())
}

fn parse_rating(text: &str, options: &RatingOptions) -> Result<Rating, String> {
    read_text(text, |path| read_rating(path, options))
}

fn parse_annotations(text: &str) -> Result<Vec<Annotation>, String> {
    read_text(text, |path| {
        read_annotations(path, DecimalSeparator::Point, &["author".into()])
    })
}

/// Parses pairs like `1:30 2:110`.
fn parse_pairs(text: &str) -> Vec<(Decimal, Decimal)> {
    let pairs = text.split(' ').map(|pair| pair.split_once(':').unwrap());
    Vec::from_iter(pairs.map(|(first, second)| (first.parse().unwrap(), second.parse().unwrap())))
}

fn create_options(unit: Option<&str>) -> RatingOptions {
    RatingOptions {
        unit: unit.map(str::to_owned),
        default_stage_unit: "cm".into(),
        ..Default::default()
    }
}

#[test]
fn optional_unit_is_empty_unless_the_file_states_one() {
    let options = RatingOptions {
        is_unit_optional: true,
        ..create_options(None)
    };
    for (header, expected) in [("stage,discharge", ""), ("stage,Q (cfs)", "ft3/s")] {
        let rating = parse_rating(&format!("{header}\n1,1\n2,2\n"), &options).unwrap();
        assert_eq!(rating.unit, expected);
    }
}

#[test]
fn discharge_unit_has_the_spellings_of_totals() {
    for (stated, option, is_equal) in [
        ("cubic feet per second", "cfs", true),
        ("litres/min", "lpm", true),
        ("ML/day", "MLD", true),
        ("ml/d", "ML/d", false),
        ("kcfs", "cfs", false),
    ] {
        let text = format!("stage,Discharge ({stated})\n1,1\n2,2\n");
        let rating = parse_rating(&text, &create_options(Some(option)));
        assert_eq!(rating.is_ok(), is_equal, "{stated}: {rating:?}");
    }
}

#[test]
fn usgs_base_rating_states_its_units_interpolation_and_offsets() {
    let points = parse_pairs(
        "2.99:30 4:110 5:225 5.5:300 6:390 6.5:490 7:600 9:1175 13:4350 20.85:16497.75 27.9:31100",
    );
    let create_expected = |offsets| Rating {
        variable: "discharge".into(),
        unit: "ft3/s".into(),
        stage_unit: "ft".into(),
        source: "USGS rating 20.0 of station 01594440 (PATUXENT RIVER NEAR BOWIE, MD)".into(),
        curve: Curve::Logarithmic {
            points: points.clone(),
            offsets: parse_pairs(offsets),
        },
    };
    let options = create_options(None);
    assert_eq!(
        parse_rating(USGS_RATING, &options),
        Ok(create_expected("2.99:2"))
    );
    let lines = "BREAKPOINT1=5.500000E+00 BREAKPOINT2=9.0E+00\n# //RATING OFFSET1=2.0 OFFSET2=2.5 OFFSET3=-1";
    let text = USGS_RATING.replace(OFFSET_LINE, lines);
    assert_eq!(
        parse_rating(&text, &options),
        Ok(create_expected("2.99:2 5.5:2.5 9:-1"))
    );
    assert_eq!(
        parse_rating(USGS_RATING, &create_options(Some("cfs")))
            .unwrap()
            .unit,
        "cfs"
    );
}

#[test]
fn usgs_expanded_rating_already_includes_its_shift() {
    let (comments, _) = USGS_RATING.split_once("INDEP\tDEP").unwrap();
    let text = format!(
        "{comments}# //RATING SHIFTED=\"20180906102503 EST\"\nINDEP\tSHIFT\tDEP\tSTOR\n16N\t16N\t16N\t1S\n\
         3.09\t-0.10\t30.00\t*\n3.10\t-0.10\t30.56\n"
    );
    let rating = parse_rating(&text, &create_options(None)).unwrap();
    let (points, offsets) = (parse_pairs("3.09:30 3.1:30.56"), parse_pairs("3.09:2"));
    assert_eq!(rating.curve, Curve::Logarithmic { points, offsets });
    assert!(
        rating
            .source
            .ends_with("with the shift of 20180906102503 EST")
    );
}

#[test]
fn inconsistent_usgs_file_is_refused() {
    for (old, new, expected) in [
        (
            OFFSET_LINE,
            "OFFSET1=2 OFFSET2=3",
            "2 offsets and 0 breakpoints",
        ),
        (
            OFFSET_LINE,
            "OFFSET1=2 OFFSET2=3 BREAKPOINT1=8",
            "breakpoint 8 is not",
        ),
        (OFFSET_LINE, "OFFSET2=2", "OFFSET1 is \"\""),
        (
            OFFSET_LINE,
            "OFFSET1=2 OFFSET1=3",
            "line 28: RATING OFFSET1 has a second",
        ),
        ("\"logarithmic\"", "\"equation\"", "RATING EXPANSION"),
        (
            "# //RATING EXPANSION=\"logarithmic\"\n",
            "",
            "no RATING EXPANSION",
        ),
        ("STGQ", "STAR", "RATING TYPE is \"STAR\""),
        ("DEP\tSTOR", "CORR\tCORRINDEP", "stage corrections"),
        (
            "3.1100000E+04\t*\n",
            "3.11",
            "line 47: discharge 3.11 follows",
        ),
    ] {
        let error =
            parse_rating(&USGS_RATING.replace(old, new), &create_options(None)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn option_that_contradicts_the_file_is_refused() {
    let (interpolation, offset) = (Some(Interpolation::Linear), Some(Decimal::new(1, 0)));
    for (options, expected) in [
        (create_options(Some("m3/s")), "the file states \"ft3/s\""),
        (
            RatingOptions {
                interpolation,
                ..Default::default()
            },
            "the file states logarithmic",
        ),
        (
            RatingOptions {
                stage_unit: Some("m".into()),
                ..Default::default()
            },
            "--stage-unit is \"m\", but the file states \"ft\"",
        ),
        (
            RatingOptions {
                offset,
                ..Default::default()
            },
            "the file states its own",
        ),
    ] {
        let error = parse_rating(USGS_RATING, &options).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn table_takes_its_units_from_the_header_or_the_options() {
    let curve = Curve::Linear {
        points: parse_pairs("0.1:0 0.5:2.5"),
    };
    for (text, unit, expected) in [
        (
            "stage,discharge\n0.1,0\n0.50,2.5\n",
            Some("l/s"),
            ["cm", "l/s"],
        ),
        (
            "Weir 2\n\nQ (m³/s);Gauge height [m];Note\n2.5;0.5;top\n0;0.1;\nSurveyed in 2019\n",
            None,
            ["m", "m3/s"],
        ),
        ("stage_ft,flow_cfs\n0.1,0\n0.5,2.5", None, ["ft", "ft3/s"]),
        (
            "Stage\tDischarge\n(m)\t(ML/d)\n0.1\t0\n0.5\t2.5\n",
            None,
            ["m", "ML/d"],
        ),
        (
            "Stage (m),Discharge\nm,m3/s\n0.1,0\n0.5,2.5\n",
            Some("m3/s"),
            ["m", "m3/s"],
        ),
    ] {
        let rating = parse_rating(text, &create_options(unit)).unwrap();
        assert_eq!([rating.stage_unit, rating.unit], expected, "{text}");
        assert_eq!(
            (&rating.curve, rating.source.as_str()),
            (&curve, "file.csv")
        );
    }
    let options = RatingOptions {
        interpolation: Some(Interpolation::Logarithmic),
        offset: Some(Decimal::new(5, 2)),
        decimal_separator: DecimalSeparator::Comma,
        ..create_options(Some("l/s"))
    };
    let rating = parse_rating("stage;discharge\n0,1;1\n0,5;2,5\n", &options).unwrap();
    let (points, offsets) = (parse_pairs("0.1:1 0.5:2.5"), parse_pairs("0.1:0.05"));
    assert_eq!(rating.curve, Curve::Logarithmic { points, offsets });
}

#[test]
fn bad_table_is_refused_with_its_line() {
    for (rows, expected) in [
        ("1,1\n2,\n", "line 3: discharge \"\" is not a number"),
        ("1,1\n2,2\n3", "line 4: discharge \"\""),
        (
            "1,1\n2,\"1,175\"\n",
            "line 3: discharge \"1,175\" contains a comma",
        ),
        ("1,1\n2,1,175\n3,2000\n", "line 3: the row has 3 fields"),
        ("1,1\n1.0,2\n", "line 3: stage 1 follows 1"),
        ("1,1\n3,2\n2,3\n", "line 4: stage 2 follows 3"),
        ("1,-9999\n2,2\n", "expected 0 or more"),
        ("1,1\n", "expected 2 or more"),
    ] {
        let error = parse_rating(
            &format!("stage,discharge\n{rows}"),
            &create_options(Some("l/s")),
        )
        .unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    for (header, expected) in [
        ("stage,discharge", "does not state the unit"),
        ("stage,Q (cfs),Q (cms)", "is ambiguous"),
    ] {
        let error =
            parse_rating(&format!("{header}\n1,1\n2,2\n"), &create_options(None)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn annotation_row_gives_each_of_its_effects() {
    let text = "Winter\nSite,Variable,From,To,Flag,Exclude,Offset,Reason\n\
        weir,stage,2027-01-07 09:00,2027-01-08,ice,Yes,0,Frozen well\n007,stage,a,b,,no,-0.020,Survey\n";
    let annotations = parse_annotations(text).unwrap();
    let expected = Annotation {
        line: 3,
        site: "weir".into(),
        variable: "stage".into(),
        from: "2027-01-07 09:00".into(),
        to: "2027-01-08".into(),
        reason: "Frozen well".into(),
        effect: SeriesEffect::Flag("ice".into()),
    };
    assert_eq!(annotations[0], expected);
    let others = annotations[1..]
        .iter()
        .map(|item| (item.site.as_str(), item.effect.clone()));
    let offset = SeriesEffect::Offset(Decimal::new(-20, 3));
    assert_eq!(
        Vec::from_iter(others),
        [("weir", SeriesEffect::Exclude), ("007", offset)]
    );
}

#[test]
fn bad_annotations_are_refused_with_their_line() {
    for (rest, expected) in [
        (
            "exclude\nweir,stage,a,,ice,yes\n",
            "line 2: the column \"to\" is empty",
        ),
        (
            "exclude\nweir,stage,a,b,ice,maybe\n",
            "line 2: exclude is \"maybe\"",
        ),
        (
            "exclude\nweir,stage,a,b,ice,no\n",
            "line 2: the row has no flag",
        ),
        (
            "exclude\nweir,stage,a,b,ice,yes\nwei",
            "line 3: the column \"variable\"",
        ),
        (
            "offset\nweir,stage,a,b,ice,2 cm\n",
            "line 2: offset \"2 cm\" is not",
        ),
        (
            "flag,Offset (cm)\nweir,stage,a,b,ice,x,2\n",
            "line 1: a column is named \"Offset (cm)\"",
        ),
        ("flag\n", "line 1: no row follows"),
    ] {
        let error = parse_annotations(&format!("site,variable,from,to,reason,{rest}")).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn usgs_stage_unit_is_never_replaced_by_the_default() {
    let parse_units = |stage: &str| {
        let text = (USGS_RATING.replace("Gage height (ft)", stage))
            .replace("Discharge (ft^3/s)", "Discharge, IN cfs");
        parse_rating(&text, &create_options(None)).map(|rating| [rating.stage_unit, rating.unit])
    };
    for stage in [
        "Gage height IN feet",
        "Gage height, in feet",
        "Gage height, pool (ft)",
    ] {
        assert_eq!(parse_units(stage).unwrap(), ["ft", "ft3/s"], "{stage}");
    }
    let error = parse_units("Gage height feet").unwrap_err();
    assert!(error.contains("--stage-unit"), "{error}");
}

#[test]
fn column_that_could_change_an_annotation_is_refused() {
    for (rest, expected) in [
        (
            "flag,Exclusion\nweir,stage,a,b,ice,x,yes\n",
            "\"Exclusion\"",
        ),
        (
            "exclude,from time\nweir,stage,a,b,ice,x,8:00\n",
            "\"from time\"",
        ),
        ("flag,\nweir,stage,a,b,ice,x,yes\n", "column 7"),
    ] {
        let error = parse_annotations(&format!("site,variable,from,to,reason,{rest}")).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let text = "site,variable,from,to,reason,flag,Author,\nweir,stage,a,b,ice,x,W.,\n";
    assert_eq!(parse_annotations(text).unwrap().len(), 1);
}

#[test]
fn equal_offsets_need_no_breakpoint() {
    let text = USGS_RATING.replace(OFFSET_LINE, "OFFSET1=2.0 OFFSET2=2.00");
    let options = create_options(None);
    assert_eq!(
        parse_rating(&text, &options),
        parse_rating(USGS_RATING, &options)
    );
}

#[test]
fn rating_whose_tabs_became_spaces_is_refused_with_that_cause() {
    let error =
        parse_rating(&USGS_RATING.replace('\t', "    "), &create_options(None)).unwrap_err();
    assert!(
        error.contains("line 35") && error.contains("spaces"),
        "{error}"
    );
}

#[test]
fn words_after_in_are_no_unit_of_a_column() {
    let error = parse_rating(
        "Stage (ft),Flow in channel\n1,1\n2,2\n",
        &create_options(None),
    )
    .unwrap_err();
    assert!(error.contains("expected column names"), "{error}");
}

#[test]
fn remark_in_a_header_is_no_unit_of_discharge() {
    let parse =
        |header: &str, unit| parse_rating(&format!("{header}\n1,1\n2,2\n"), &create_options(unit));
    let rating = parse("Stage (in feet),Discharge (in cfs)", None).unwrap();
    assert_eq!((&*rating.stage_unit, &*rating.unit), ("ft", "ft3/s"));
    let error = parse("Stage,Discharge (computed)", None).unwrap_err();
    assert!(error.contains("is no known unit"), "{error}");
    assert!(parse("Stage,Discharge (buckets)", Some("buckets")).is_ok());
    for header in [
        "Stage,Discharge cfs (thousands)",
        "Stage,Discharge cfs (x1000)",
        "Stage ft (NAVD88) (tenths),Discharge cfs",
        "Stage,flow_cfs [m3/s]",
        "Stage ft (tenths),Discharge cfs",
    ] {
        for unit in [None, Some("cfs")] {
            let error = parse(header, unit).unwrap_err();
            assert!(error.contains("states both"), "{error}");
        }
    }
    for stage in ["Stage ft (NAVD88)", "Gage height ft (gage datum)"] {
        let rating = parse(&format!("{stage},Flow gpm (US)"), None).unwrap();
        assert_eq!(rating, parse("Stage ft,Flow gpm", None).unwrap());
    }
    assert!(parse("Stage_ft (feet),Discharge cfs (ft3/s)", None).is_ok());
}
