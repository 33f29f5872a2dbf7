package ingest

import (
	"strings"
	"testing"

	"ration/internal/schema"
)

func TestADraftLoadsItsFileAndHoldsNoValue(t *testing.T) {
	path := write(t, "Export of visits\n\nId;Patient ID;Visit Date;AGE;Größe Cost;Order;Last Name\n9;p4711;2026-12-01;87;123.45;rare-code;Zyx\n")
	text, err := Draft(t.Context(), []string{path}, DraftOptions{})
	if err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{"p4711", "2026", "87", "123", "rare", "Zyx"} {
		if strings.Contains(string(text), value) {
			t.Errorf("the draft holds %s:\n%s", value, text)
		}
	}
	s, err := schema.Parse(text)
	if err != nil || !strings.Contains(string(text), "# order: {type: category") {
		t.Fatalf("%v:\n%s", err, text)
	}
	days, _, err := readDays(s, path, Options{Days: december})
	if got := spell(s, days); err != nil || got != "1:87,123.45" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestADraftAsksWhereTheHeaderLeavesADoubt(t *testing.T) {
	const asks = `source: "PUT ITS HEADER HERE"`
	for header, want := range map[string]string{
		"PAT_ENC_CSN_ID,PAT_ID,CONTACT_DATE":       "unit: {column: patient_id, " + asks,
		"Patient Name,patient_age,MRN,visit_date":  "unit: {column: patient_id, " + asks,
		"patient_uuid,amount_paid_by_patient,date": "unit: {column: patient_id, " + asks,
		"EMPI,PATIENT_CLASS,ADMIT_DATE":            "unit: {column: empi,",
		"CHI,PATIENT_ACCOUNT_NO,date":              "unit: {column: patient_id, " + asks,
		"NHS_NUMBER,PATIENT_CLASS,date":            "unit: {column: nhs_number,",
		"patient_uuid,copay,date":                  "unit: {column: patient_uuid,",
		"staff_member_id,pat_id,visit_date":        "unit: {column: patient_id, " + asks,
		"patient_id,BIRTH_DATE,CONTACT_DATE":       "day: {column: visit_date, " + asks,
		"patient_id,Date of Birth,Date of Service": "day: {column: visit_date, " + asks,
		"patient_id,birth_date,service_date":       "day: {column: service_date,",
	} {
		if text := string(draftText([]*draft{newDraft("visits", strings.Split(header, ","))})); !strings.Contains(text, want) {
			t.Errorf("%s: the draft lacks %s:\n%s", header, want, text)
		}
	}
}

func TestAHeaderIsKnownThoughSeveralOfItsNamesFit(t *testing.T) {
	for _, header := range []string{"patient_uuid,appointment_date,birth_date", "patient_id,member_id,claim_date,birth_date"} {
		if _, err := Draft(t.Context(), []string{write(t, header+"\n")}, DraftOptions{}); err != nil {
			t.Errorf("%s: %v", header, err)
		}
	}
}

func TestARecordIsNotTakenForAHeader(t *testing.T) {
	for _, content := range []string{
		"Zyx,2026-12-01,F\nWvu,2026-12-02,M\n", "Zyx,01-Mar-2015,-\n", "Zyx,-7,F\n",
		"Zyx,F,asthma\nWvu,M,flu\n",
		"Zyx,March 1 2015,F\nWvu,March 2 2015,M\n",
		"Zyx,NA,F\nWvu,2026-12-02,M\n",
		"Zyx,,F\nWvu,2026-12-02,M\n",
		"patient_17,no date,F\npatient_204,2026-12-02,M\n",
		"Zyx Wvu,F,asthma,unknown\nTsr,M,gout,2026-12-02\n",
		"patient_id,name,visit_date,note\nab,Zyx,,patient left\ncd,Tsr,2026-12-02,\n",
		"Zyx,unknown,F\nWvu,2026-12-02,M\nTsr,2026-12-02,F\n",
	} {
		if text, err := Draft(t.Context(), []string{write(t, content)}, DraftOptions{}); err == nil {
			t.Errorf("drafted:\n%s", text)
		}
	}
}

func TestATitleIsNotTakenForAHeader(t *testing.T) {
	for _, content := range []string{
		"Patient visits,Zyx,ward,start date\npatient_id,visit_date,A1C,NA\n1,2026-12-02,7,140\n",
		"Patient,Run date,Zyx\nZyx,2026-12-05,\n\nMRN,Visit Date,A1C,NA\n1,2026-12-02,7,140\n",
		"patient_id,name,visit_date,A1C\n1,Wvu,2026-12-01,7\nab,Zyx,,patient left\n3,Tsr,2026-12-02,7\n",
		"Patientennr;Datum;A1C\n1;02.12.2026;7\n",
		"patient_id,visit_date,A1C\n",
	} {
		text, err := Draft(t.Context(), []string{write(t, content)}, DraftOptions{})
		if draft := strings.ToLower(string(text)); err != nil || strings.Contains(draft, "zyx") || !strings.Contains(draft, "a1c") {
			t.Errorf("%q: got %v:\n%s", content, err, text)
		}
	}
	if text, err := Draft(t.Context(), []string{write(t, "Zyx\nwho,when,A1C\n1,2026-12-02,7\n")}, DraftOptions{HeaderLine: 2}); err != nil || !strings.Contains(string(text), "a1c") {
		t.Errorf("with its line: got %v:\n%s", err, text)
	}
}
