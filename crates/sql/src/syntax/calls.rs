//! Which clauses a call may have. The parser takes any after any name, and DataFusion drops those that it has no use for.

use std::ops::RangeInclusive;

use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArgumentList,
    FunctionArguments,
};

use super::clauses::{of_order, refuse_if};
use super::folded;
use crate::SqlError;
use crate::functions::{ignores_order, is_aggregate};

/// What a call has besides its name.
#[derive(Default)]
struct Call {
    arguments: usize,
    star: bool,
    distinct: bool,
    order: bool,
    within_group: bool,
    filter: bool,
    over: bool,
}

pub(super) fn check(written: &Function) -> Result<(), SqlError> {
    let name = written.name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default();
    let call = Call::read(written)?;
    let wrong = |why: &str| Err(SqlError::BadSql(format!("{name} {why}")));
    if let Some(wanted) = window_arguments(&name).filter(|_| call.over) {
        return match (Call { over: false, ..call }).clause() {
            Some(clause) => wrong(&format!("is not an aggregate, so it takes no {clause}")),
            None if wanted.contains(&call.arguments) => Ok(()),
            None => wrong(&format!("cannot take {} argument(s)", call.arguments)),
        };
    }
    if !is_aggregate(&name) || name == "grouping" {
        return match call.clause() {
            Some(clause) if is_scalar(&name) => {
                wrong(&format!("is not an aggregate, so it takes no {clause}"))
            }
            Some(clause) => Err(SqlError::unsupported(format!("the function {name} with {clause}"))),
            None if name == "grouping" && call.arguments == 0 => wrong("takes some of the keys in GROUP BY"),
            None => Ok(()),
        };
    }
    if matches!(&*name, "first_value" | "last_value") && !call.order {
        return wrong("needs OVER, or an ORDER BY after its argument");
    }
    if call.star && (name != "count" || call.distinct || call.arguments > 1) {
        return wrong("cannot take * here; only count(*) can");
    }
    // `respell` gives these more arguments, which must not be written by hand.
    let arguments = match (&*name, call.within_group) {
        ("percentile_cont" | "percentile_disc", true) | ("mode", false) => 1..=1,
        ("mode", true) => 0..=0,
        ("percentile_cont", false) => 2..=2,
        (_, true) => return Err(SqlError::unsupported(format!("{name} with WITHIN GROUP"))),
        (_, false) => 1..=usize::MAX,
    };
    let follows_order = match &*name {
        "first" | "last" | "first_value" | "last_value" => call.arguments == 1,
        other => other == "string_agg",
    };
    refuse_if(
        call.order && !follows_order && !ignores_order(&name),
        &format!("ORDER BY in this call of {name}"),
    )?;
    match arguments.contains(&call.arguments) {
        true => Ok(()),
        false => wrong(&format!("cannot take {} argument(s) here", call.arguments)),
    }
}

impl Call {
    /// Refuses what no function takes. See [`super::clauses`] for why there is no `..`.
    fn read(written: &Function) -> Result<Self, SqlError> {
        let Function {
            name: _,
            uses_odbc_syntax,
            parameters,
            args,
            filter,
            null_treatment,
            over,
            within_group,
        } = written;
        refuse_if(*uses_odbc_syntax || *parameters != FunctionArguments::None, "this form of a call")?;
        refuse_if(null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS")?;
        refuse_if(within_group.len() > 1, "WITHIN GROUP with several keys")?;
        of_order(within_group)?;
        let (within_group, filter, over) = (!within_group.is_empty(), filter.is_some(), over.is_some());
        let mut call = Self { within_group, filter, over, ..Self::default() };
        let FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
            FunctionArguments::None => return Ok(call),
            FunctionArguments::Subquery(_) => return Err(SqlError::unsupported("a query as an argument")),
            FunctionArguments::List(list) => list,
        };
        (call.arguments, call.distinct) =
            (args.len(), *duplicate_treatment == Some(DuplicateTreatment::Distinct));
        for argument in args {
            match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(_) | FunctionArgExpr::QualifiedWildcard(_)) => {}
                FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => call.star = true,
                _ => return Err(SqlError::unsupported("an argument with a name or a clause")),
            }
        }
        for clause in clauses {
            let FunctionArgumentClause::OrderBy(keys) = clause else {
                return Err(SqlError::unsupported("a clause other than ORDER BY among arguments"));
            };
            of_order(keys)?;
            call.order = true;
        }
        Ok(call)
    }

    /// One of those that a scalar function cannot have.
    fn clause(&self) -> Option<&'static str> {
        let clauses = [
            (self.filter, "FILTER"),
            (self.over, "OVER"),
            (self.within_group, "WITHIN GROUP"),
            (self.distinct, "DISTINCT"),
            (self.order, "ORDER BY"),
            (self.star, "*"),
        ];
        clauses.into_iter().find_map(|(present, clause)| present.then_some(clause))
    }
}

/// How many a window function takes, if it is one that is no aggregate.
fn window_arguments(name: &str) -> Option<RangeInclusive<usize>> {
    Some(match name {
        "row_number" | "rank" | "dense_rank" | "percent_rank" | "cume_dist" => 0..=0,
        "ntile" | "first_value" | "last_value" => 1..=1,
        "nth_value" => 2..=2,
        "lag" | "lead" => 1..=3,
        _ => return None,
    })
}

fn is_scalar(name: &str) -> bool {
    let mut functions = crate::functions::scalar_functions().iter();
    functions.any(|function| function.name() == name || function.aliases().iter().any(|alias| alias == name))
}
