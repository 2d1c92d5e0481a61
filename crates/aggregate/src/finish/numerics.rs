//! The aggregates whose results are numerics.

use std::collections::BTreeSet;

use arrow::array::ArrayRef;
use expr::words::{double, flip};
use expr::{Expr, Literal, Numeric, Numerics, Op, ValueType};

use super::{Page, Recipe};
use crate::rounds::Groups;
use crate::{Error, Fraction, Function, Job, Kind, Measure, Partial, Result};

impl Function {
    /// A sum, a mean or a measure of spread of exact numbers, as PostgreSQL computes it. But a large standard deviation
    /// keeps 16 digits, where PostgreSQL's may have as few as 9.
    pub fn of_sums(
        self,
        count: u64,
        sum: Numeric,
        squares: impl FnOnce() -> Result<Numeric>,
    ) -> Result<Option<Numeric>> {
        let lost = u64::from(matches!(self, Self::VarSamp | Self::StddevSamp));
        Ok(Some(match self {
            _ if count <= lost => return Ok(None),
            Self::Sum => sum,
            Self::Avg => sum.over(&count.into())?,
            _ => {
                let spread = squares()?.times(&count.into())?.minus(&sum.times(&sum)?)?;
                let variance = spread.over(&Numeric::from(count).times(&(count - lost).into())?)?;
                match self {
                    _ if spread.signum() == 0 => 0.into(),
                    Self::VarPop | Self::VarSamp => variance,
                    _ => variance.sqrt()?,
                }
            }
        }))
    }
}

impl Recipe {
    pub(super) fn numeric_moments(&self, partial: &Partial) -> Result<ArrayRef> {
        let state = |place: usize| &partial.states[self.measures[place]];
        Numeric::array(partial.len(), |group| {
            let (sum, count) = state(0).numeric_sum(group, self.scale())?;
            self.function.of_sums(count, sum, || Ok(state(1).numeric_sum(group, 2 * self.scale())?.0))
        })
    }

    /// The values are ranked by their nearest doubles, which keep their order. One more scan then fetches the values behind
    /// the doubles that were found. Only if those differ must all distinct values pass through the root.
    pub(super) async fn numeric_quantile(&self, page: Page<'_>, q: Fraction) -> Result<ArrayRef> {
        let found = self.ranked(page, |_, count| q.rank(count)).await?;
        let Measure { argument: Some(nearest), filter, .. } = &page.job.measures[self.measures[0]] else {
            return Err(Error::Mismatch);
        };
        let listing = |filter| {
            let argument = nearest.operands().first().cloned();
            Job { measures: vec![Measure { kind: Kind::Frequencies, argument, filter }], ..page.job.clone() }
        };
        let literal = |&word| Expr::literal(ValueType::Double, Literal::Number(flip(word).into()));
        let doubles = BTreeSet::from_iter(found.iter().flatten()).into_iter().map(literal);
        let is_found =
            Expr::apply(ValueType::Boolean, Op::In, [nearest.clone()].into_iter().chain(doubles).collect());
        let tests = filter.iter().cloned().chain([is_found]).collect();
        let job = listing(Some(Expr::apply(ValueType::Boolean, Op::And, tests)));

        let (lister, groups) =
            (Self { measures: vec![0], second: None, ..*self }, Groups::listed(page.partial.keys.hashes()));
        let page = Page { job: &job, groups: &groups, ..page };
        let (mut exact, mut differ) = (vec![None::<Numeric>; found.len()], false);
        lister
            .each_tally(page, |tally| {
                let values = tally.values.to_arrow(self.ty)?;
                let values = Numerics::new(&values)?;
                for (entry, &group) in tally.groups.iter().enumerate() {
                    let (group, value) = (group as usize, values.get(entry)?.ok_or(Error::Mismatch)?);
                    if found[group].map(|word| double(flip(word))) == Some(value.to_double()?) {
                        differ |= exact[group].as_ref().is_some_and(|other| other.compare(&value).is_ne());
                        exact[group] =
                            exact[group].take().into_iter().chain([value]).min_by_key(Numeric::scale);
                    }
                }
                Ok(())
            })
            .await?;
        match differ {
            true => {
                lister.select(Page { job: &listing(filter.clone()), ..page }, |_, count| q.rank(count)).await
            }
            false => Numeric::array(exact.len(), |group| Ok(exact[group].take())),
        }
    }
}
